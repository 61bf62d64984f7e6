# A second clean restart of the witness stopped a primary without a standby

**Found by** an independent tester (a model), on the witness.

**Symptom.** The primary enrolled the second process, which stopped before it had learned of that. The third one was never enrolled.

**Cause.** A process that was not enrolled only passed on its predecessor's seal.

**Fix.** It adds a seal of its own. The witness keeps 16 of those, always with the one that its record names, and presents the one for the requester's record. The model's sealed process may now be one that has never voted.

**Tests.** The scenario `second-witness-restart-stops-primary`. `sim`: `TestPrimaryEnrollsWitnessAfterUnenrolledProcess`. `witness`: `TestSealOfNamedSessionOutlastsUnenrolledProcesses`.
