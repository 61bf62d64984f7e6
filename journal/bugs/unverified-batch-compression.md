# Compressed client batches were neither verified nor checksummed

**Found by** an independent tester (a model), by reading the client's code.

**Symptom.** None was seen on processes: the one known fault of MinLZ needs a larger block than a batch. With an injected encoder or decoder fault, a node accepted changed bytes. A decoder fault also changed a feed's response.

**Cause.** These two paths lacked [the checks](../codec-faults.md) of the log and the tables.

**Fix.** The client decodes each block again, and sends the batch uncompressed on a mismatch. Batches and feed responses carry a CRC-32C of their uncompressed bytes. Released clients neither send nor check it.

**Cost.** One more decoding and two checksums per compressed batch. A new client does not compress for a released node, which would refuse the field.

**Tests.** `TestBatchEncoderFaultChangesNoByte` and `TestDecoderFaultIsAnError` in `grpccodec`.
