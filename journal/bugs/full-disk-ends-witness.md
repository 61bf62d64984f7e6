# A full disk ended the witness

**Found by** a model, by reading.

**Symptom.** The first failed write ended the process without a seal. While a site was down, the other one then stopped.

**Cause.** Every write error was fatal.

**Fix.** The witness repeats the write twice a second, and votes from memory meanwhile. That is safe because no later process trusts the disk. It vouches for no node's disk until a write succeeds, and after 3 s it fails `/healthz` and answers no probe, so `status --check` fails.

**Cost.** A witness that stops while its disk is full still writes no seal.

**Tests.** The scenario `full-disk-ends-witness`. `witness`: `TestFailedWriteIsRepeatedAndStopsNoVote`. It replaces a test that required the exit.
