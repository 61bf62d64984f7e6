# A standby without a vote served reads at an explicit timestamp

**Found by** an independent tester (a model), on new instances of a site.

**Symptom.** A replacement standby beside a replaced primary returned a commit that the promotion had lost.

**Cause.** Such a standby withheld only its visible cut, and an explicit timestamp was compared with the cut.

**Fix.** Until the standby is admitted, an explicit timestamp is compared with the visible cut too.

**Tests.** The scenario `unadmitted-standby-serves-reads`.
