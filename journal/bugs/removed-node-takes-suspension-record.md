# A removed standby node accepted the record of a suspension, so a loss window was too short without any override.

- **Found by** an independent tester (a model), on the loss window and the read lease.
- **Symptom:** node 5 of two was removed while dead, and later booted with its old disk. `standby suspend` reached only that node and succeeded. Node 4 then reported a bounded window, and had lost later commits.
- **Cause:** a record without a control leader needs half of the voters, and the command took their list from the last node that answered.
- **Fix:** the record needs half of the control nodes that the primary knows, and half of the voters in every reply. That also covers a node that has missed the growth of its group.
- **Cost:** if the lists differ and the standby has no control leader, the command may need `--allow-unreported-loss`.
- **Tests:** the scenario `removed-node-takes-suspension-record`, and `TestLocalRecordNeedsHalfOfEveryVoterSet`.
