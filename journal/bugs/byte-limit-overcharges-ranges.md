# The byte rate counted memory, and missed the keys of range deletes

**Found by** an independent tester (a model), on access control.

**How it showed.** A token with 64 KiB/s was throttled after 700 bytes of range deletes. By reading, one of 30 bytes could also write 16 MiB without being charged or paced.

**Cause.** The rate was charged with the call's memory before its ranges were expanded, and so was the pacer.

**Fix.** The rate counts encoded bytes. A range delete pays the rate and the pacer for the keys that it has listed.

**Test.** The scenario `byte-limit-overcharges-ranges`, `TestByteRateCountsEncodedBytesAndDeletedKeys` and `TestRangeDeletesArePacedByTheirKeys`.
