# An evacuation ignored `refill_rate`

**Found by** an independent tester (a model), on the standby.

**Symptom.** A dead node's shards were refilled at 2.4 MB/s with a setting of 512 KiB/s, and `status` showed none of those bytes. `node remove` takes the same path.

**Cause.** The new replica fetches before it leads, so it sent no report, and the control leader published the rate only for reported refills.

**Fix.** A standby always publishes the rate. From deployment version 5 such a replica also reports its fetch, so that `status` shows it and the workers divide the rate. Before that, each worker can take the whole rate.

**Tests.** `TestEvacuationIsMeasuredAsRefill`, and the scenario `evacuation-ignores-refill-rate`.
