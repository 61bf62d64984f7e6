# A slow client that never stopped reading lost its `Batch` stream and the outcomes of its commits

**Found by** an independent tester (a model), on the fixes for memory limits. The fix for unread responses had caused it.

**Symptom.** Of 100 clients that read values of 2 MB at 400 KB/s, about half lost their streams, with 841 unanswered commits in one run.

**Cause.** While many streams were paused, each had to complete a message every 2 s, whatever its size.

**Fix.** The timeout is 2 s plus 10 s per MiB of the stream's unread responses, the minimum rate of every other transfer. Written bytes are a poor sign of progress, because a full socket buffer accepts them in bursts.

**Cost.** A stream that reads nothing stays longer, and so does the 1 MiB of requests that gRPC may buffer for it.

**Test.** The scenario `slow-reader-loses-commit-outcomes`.
