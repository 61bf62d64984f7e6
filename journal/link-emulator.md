# The link emulator

## Problem

Both sites must run on one machine with delay and loss between them, for a user who has only Go
and no privileges. The same link carries the benchmark's change streams, about 100 MB/s before
compression, on cores that the benchmark needs.

## Options

Only the last was built. The others were rejected on their requirements, without measurement.

| Option | For | Against |
|---|---|---|
| `tc netem` in network namespaces | Real packet loss and real congestion control | Needs root and iproute2; Linux only |
| A user-space TCP stack | Real loss without privileges | Pays per packet in Go, and measures that stack instead of the kernel's |
| Delay inside the transport package | No extra copy | The sites would not run the production path |
| A TCP proxy | No privileges; the nodes are unchanged | It cannot lose bytes, so loss has to be modelled |

## Loss

Dropping bytes or resetting connections would test something that TCP never shows. What an
application sees of loss is a stall of the whole stream. A read of n packets is complete after k
transmissions with probability (1 - p^k)^n; the proxy draws k once per read, adds a round trip for
the first retransmission and a round trip plus 200 ms for each later one, and delivers in order.

It does not shrink a congestion window. By the Mathis formula, Reno at 1% loss and 120 ms gets about
0.15 MB/s per connection, so an emulated result under loss is optimistic unless the real link uses
an algorithm such as BBR. The manual says so. Throughput under loss has to be measured on real machines.

## Cuts

A cut withholds data and closes, and resets nothing, because a silent link is the hard case for a
failure detector. Two details were needed for it to be silent and bounded:

- A write error is not passed back at once. Otherwise a killed node would be noticed through a cut link.
- A connection that opens and closes during a cut is dropped without dialing. Otherwise every
  reconnection attempt would hold a socket until the link heals, and then all would arrive together.

## Bandwidth

The cap is applied before a read is queued, in turns of 5 ms. Applied after the 16 MiB buffer, it
would put 13 s of queue in front of a message at 10 Mbit/s.

## Cost

`go test -bench DelayedStream -benchtime 60000x ./internal/harness/linkemu` sends 983 MB in 16 KiB writes over one
connection at 60 ms. On a shared 32-core virtual machine at a load average of 35:

| Run | Throughput | CPU of sender, proxy and receiver together |
|---|---|---|
| 1 | 275.8 MB/s | 2.53 s |
| 2 | 274.7 MB/s | 2.38 s |
| 3 | 274.9 MB/s | 2.30 s |

The throughput is the window, 16 MiB per 60 ms. All three parties together use about a quarter of
a core per 100 MB/s, 86% of it in the kernel. Buffers are pooled slabs, and a short read is followed
by a 1 ms pause so that many small messages cost at most 1,000 reads per second; neither was timed by itself.

## A process of its own

The first plan ran the proxies inside the program that owns the cluster, and in a daemon only for
`local up`. One child process for both has a single code path, keeps the load generator's garbage
collections out of the link's delay, lets `local link` reach a benchmark's cluster, and makes its CPU
time a separate figure. It is controlled through a file and SIGHUP: a TCP port would give every local
user a fault control, and a Unix socket's path is limited to 108 bytes.
