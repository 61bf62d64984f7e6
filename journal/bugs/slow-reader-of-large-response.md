# A `Batch` stream was closed while its client was within the minimum transfer rate.

- **Found by** a developer (a model), from a lead on `StreamSendTimeout`. A client that took 31 s for a response of 8 MiB lost its stream, although the limits allow 10 s per MiB.
- **Cause:** each message had 30 s, whatever its size.
- **Fix:** the timeout also includes the message's transfer time at the minimum rate.
- **Cost:** a stalled stream holds its responses longer. The timeout of an overloaded node is unchanged.
- **Test:** `TestBatchStreamSurvivesResponseThatMovesAtMinimumRate`.
