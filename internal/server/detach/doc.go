// Package detach turns the disks of a stopped site into those of a new deployment. It needs no quorum and no running node.
//
//  1. Inspect describes each disk in a Report.
//  2. NewPlan chooses one replica of each shard, and the highest cut that all of those have whole.
//  3. Convert rewrites the chosen replicas of a disk, and returns the node's new log.
//
// Reports and plans are small and encode as JSON, so the disks can be on separate machines.
//
// Invariants:
//   - A plan with a common cut keeps each transaction on all of its shards or on none. Any other plan is read-only.
//   - Every commit of a chosen replica stays live, or reaches the reconciliation log.
//   - The new deployment has no timeline of the old one, so it refuses every earlier transaction ID and feed position.
package detach
