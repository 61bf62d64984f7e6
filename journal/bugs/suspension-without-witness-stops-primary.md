# A primary stops during its suspended standby's reboot if the witness is down

**Found by** an independent tester (a model), on the witness.

**Symptom.** `standby suspend --node` succeeded on the standby's vote. When that node stopped, nobody granted a lease.

**Fix.** During an operator's suspension, the two sites take a silent witness out of the record, and the command waits for that. The primary then grants its own leases, and enrolls the witness when it answers again.
Refusing the command was rejected, because losing only the witness must stop nothing.

**Test.** `TestSuspendedStandbyMayStopWhileWitnessIsDown`.
