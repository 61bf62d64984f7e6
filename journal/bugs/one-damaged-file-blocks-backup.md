# One damaged file made every state of a continuous backup unrestorable

**Found by** an independent tester (a model), on damaged backup volumes.

| Symptom | Cause | Fix |
|---|---|---|
| After one bit flipped in a segment's inode on ext4, every restore and the backup itself exited with "bad message". | The listing ended at the first failed `lstat`, and only `EIO` counted as damage. | The listing keeps such a name. `EBADMSG` and `EUCLEAN` are damage too. |
| The same after a flip in a segment's version byte, with an error that suggested an upgrade. | No checksum covers that byte. | A header with the checksum of version 1 and another version byte is damaged. A later format must cover the byte. |

**Tests.** The scenario `damaged-inode-blocks-restore`. `recordfile`: `TestEveryChangedByteAndTruncationIsDetected` now requires damage for the version byte too, and `TestNewerVersionIsNotTakenForDamage` keeps the refusal of a newer format.
