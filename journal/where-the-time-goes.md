# Where the time goes

`plimsoll bench --breakdown` gives these tables for any deployment. Times are in ms unless noted. Every run was verified.

## 36b4e663

### One machine: 150,000 commits/s for 5 minutes, 32 cores, one disk

| | Typical (45th to 55th percentile) | Slowest 1% | Limit |
|---|---|---|---|
| Waiting in the generator | 1.9 | 50 | 0 |
| First read | 2.3 | 28 | 0.05 |
| Retries | 0 | 17 | 0 |
| Commit | 14.0 | 344 | 0.45 |
| **Total** | **18.2** | **439** | **0.5** |
| Of that, the disk and the queues behind it | 7.2 | 417 | 0.3 |

The limit is three loopback round trips and one synced write. The disk's row is the difference from a run on tmpfs, which had 11.0 and 22.
The cores were a third idle in fast and slow seconds alike. The slowest requests arrived during or just after a stall of the device, which
falls to 330 MB/s for 10 to 20 s about every 35 s, while the run writes 465 MB/s.

A commit cost the primary 109 µs, where a minimal program without failure handling needs 30 to 37:

| Stage | µs | Minimal program |
|---|---|---|
| Go's scheduler and the event loops | 14.8 | 3.3 |
| Sockets, gRPC, responses | 16.1 | 6.8 |
| Log writer | 8.8 | 4.3 |
| Raft, ticks and reports | 7.0 | In other rows |
| Decoding, planning, gateway | 14.4 | 3.3 |
| Votes and reads | 13.2 | 4.3 |
| Applying, three replicas | 11.6 | 8.8 |
| Checkpoints, three replicas | 10.2 | 6.7 |
| Compression and shipping | 5.4 | 3.1 |
| Scans, row loads, collection | 7.8 | Absent |

### 6 + 3 machines with 8 cores and TLS

The limit is 3.1 round trips of 2.5 ms and one sync, or 8 ms.

| Run | p50 | p99 | Misses | User | Kernel | Tunnels | Steal | Idle | `epoch` | `quorum` | `log_sync` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| In memory, 150,000/s | 26 | 130 | 144 | 26% | 10% | 10% | 13% | 38% | 7-13 | 7-13 | 0.5-1.3 |
| The large run, 150,000/s, one primary killed | 47 | 1,671 | 64,464 | 40% | 10% | 10% | 8% | 30% | 8-15 | 13-17 | 1.0-1.3 |

The stages are the range of the primaries' means. The machines mostly waited, for the sequencer and for the slowest machine. All misses of the large run came in 10 s
in which one machine lost over half of its cores to its host, and kept its leaderships. The primaries used 7.5 cores at 1,500 commits/s and 17.2 at 150,000, so 60% of the peak's CPU was a fixed cost.

### What followed

- The disk sets the p99 of one machine: write fewer bytes, and let memory absorb a slow phase.
- The CPU has no hot spot: remove objects, passes and hand-offs in every stage.
- Separate machines wait: change how they get epochs, and move work off a slow one.

## bd7126b2

[Performance](../docs/reference/performance.md) has the totals beside 36b4e663, and [slow phases of the disk](slow-disk-phases.md#result) the stages on one machine.

### 6 + 3 machines with 8 cores and TLS: 150,000 commits/s for 20 s, in memory

The first run had a p50 of 24 and a p99 of 43, and the floor 10 and 21. The second had a p99 of 289.

| Stage | First run: p50 | p99 | Second run: mean in a typical second | In the slowest |
|---|---|---|---|---|
| `commit` | 15.4 | 32.6 | 17.1 | 58.8 |
| `epoch` | 6.1 | 14.1 | 7.1 | 20.9 |
| `quorum` | 8.7 | 18.5 | 9.2 | 19.5 |
| `log_sync` | 1.9 | 7.2 | 2.4 | 2.7 |
| `proposal` | 0.1 | 4.5 | 0.9 | 1.1 |
| `reply` | 0.6 | 3.3 | 1.0 | 1.8 |

In the first run the primaries spent 12 to 27% of their time in user mode, 18 to 25% in the kernel and interrupts, and 37 to 60% idle. Each sent about 12,000 packets a second, and its log was syncing for 68 to 93% of the time.
In the second, one primary's mean commit took 49 ms and the others' 18, although it had only 8% steal.

### What follows

- On separate machines the kernel takes as long as the process, and 1,500 commits/s cost 46% of the peak's CPU time. Packets and syncs are the fixed cost to remove.
- `epoch` and `quorum` are sequential, and make up nearly all of a commit.
- One machine falls behind once its host is busy. That needs a breakdown beside 36b4e663 under the same contention.
