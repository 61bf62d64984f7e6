# Commits stayed in doubt for 18 s when the majority needed a replica that was catching up

**Found by** an independent tester (a model), on commits.

**Symptom.** Node 3 had missed 300 MB, and node 2 died 2 s after node 3 returned. Nothing committed for 18 s.

**Cause.** A leader reads its log for lagging followers at 13 MB/s, to protect its commits. It kept that rate when no commit was possible without the follower.

**Fix.** The reads of a group without a current majority go first, and only Raft's flow control limits them.

**Cost.** They compete with the node's other shards. The pause still grows with the missed bytes, now at the speed of the disks and the network, since Raft commits nothing past a gap.

**Tests.** `TestCatchUpIsNotPacedIfMajorityNeedsTheFollower`.
