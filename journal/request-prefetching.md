# Prefetching on the request path

## Problem

Votes, reads, applying and the gateway took 32 of a primary's 97 µs per commit. Nearly every hot line was the first load from a structure:
a message that another core had written, a hash slot, a version, a key in the delta, a lock, or a transaction that had waited for its entry.
On the AMD EPYC virtual machine used here, a dependent load from 256 MiB takes 333 ns, and 35 to 52 ns in a prefetched group of 8 to 32
(`go test -bench . ./internal/sys/prefetch`).

## Design

The event loop announces the next 24 messages to its actor, which follows their pointers one link per pass. Applying does the same for 16 records.
No pass changes a result, and the simulator runs them all.
