# Votes forwarded by followers

## Problem

The vote of a shard on another node takes four messages in sequence: coordinator, leader, follower, leader, coordinator. On separate machines each
takes about 2.8 ms with its queues. [Acknowledgments to the client](client-prepares.md) had lost at the peak, because every node pushed its log positions to every client.

## Design

After its own sync, the leader sends an entry's yes votes to one follower. That follower and the leader are a majority, so it sends each vote to its coordinator
as soon as it has synced the entry in the same term. It does that on the connection's goroutine or the log's. The path has three messages, or two
if the coordinator's node is the follower. The gateway gets an ordinary vote, and the leader still sends its own, so any step may fail.

Only a GC threshold record ahead in the log can override a yes vote, and the leader knows of those. It forwards nothing during a membership change.
400 seeds of the simulator passed, and four mutants are caught.
