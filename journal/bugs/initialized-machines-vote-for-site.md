# Initialized machines voted for their site, which made two primaries or lost a confirmed commit

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** Beside one surviving node, two machines after `init --node` elected a control leader while their predecessors were only cut off. Either site could then be promoted without the override, a standby also below its confirmed cut. One such machine completed a relayed suspension.

**Cause.** An initialized replica has its predecessor's ID. [The guard against that](reinitialized-majority-elects-lagging-node.md) covered only a primary's shards.

**Fix.** It also covers the control group of either site, which must then be re-formed as after empty disks. A suspect replica records no suspension.

**Cost.** A standby with two initialized disks of three has no control leader until it reaches the primary, or `node recover` runs.

**Tests.** Scenarios `initialized-primary-majority-votes`, `initialized-standby-majority-promoted`, `initialized-standby-loses-confirmed-commit` and `initialized-node-records-suspension`.
