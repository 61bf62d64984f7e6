# Compressed batches exceeded the memory budget

**Found by** an independent tester (a model), on the new limits of callers.

**How it showed.** 3,000 streams with one message of 5 KB each took a node with a budget of 1 GiB to between 1,262 and 1,591 MiB.

**Cause.** A message was charged for its compressed size, and kept up to 512 KiB while its stream waited.

**Fix.** The decompressed size is charged to the caller. Beyond its share, a stream keeps only the compressed message, and decompresses it again for each 16 KiB.
It serves the small requests and refuses the others, as it does with a plain message. The peak is now 826 to 860 MiB in five runs.

**Cost.** Beyond the share, a message is decompressed up to 32 times, on at most four cores.

**Test.** The scenario `compressed-batches-exceed-memory`, and `TestExpandingReaderHoldsNoBufferBetweenReads`.
