# Controlling local processes

## Problem

`local kill` runs in a new process, possibly after a reboot, and must never signal a PID that now
belongs to something else. Many test clusters start at once on one machine, and a node that a test
has killed must get its ports back.

## Identifying a process

| Option | Verdict |
|---|---|
| A plain PID file | Wrong after PID reuse |
| PID plus start time from `/proc` | Linux only, and needs the boot ID too; a zombie still matches |
| A supervisor daemon that owns all children | Exact, but one more protocol, and its death orphans the nodes |
| A PID file locked by a descriptor that only the child holds | Chosen |

The parent locks a new file, passes it to the child, writes the PID and renames the file into place.
The kernel drops the lock when the child exits, however that happens. The signalling side opens a pidfd
first and tests the lock second, so the PID cannot be reused in between.

The parent-death signal is tied to the forking thread, not to the process, so each child is started
and waited for on a goroutine that stays locked to its thread.

A SIGKILL from a drill and one from the out-of-memory killer look the same in the exit status. The
requester therefore writes the PID to a file first, and every other death is reported as a crash,
with the start of the panic from the log.

## Ports

Listening on port 0 and closing is the usual method. It draws from the ephemeral range, where any
outgoing connection can take the port while the node is down, and faults keep nodes down for seconds.
A cluster instead reserves a block of 100 ports below that range by listening on the block's first
port. The link emulator inherits that socket, so the reservation lasts exactly as long as the cluster.

## The test binary

`go test` caches a result by the files that the test process opened. A test that only runs `go build`
would be reported as passing after the server's source had changed. The helper therefore stats every
source file before it builds.
