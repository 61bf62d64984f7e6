# Appending to a key from `Client.Watch` overwrote the mutation's value.

- **Found by** an independent tester (a model), on libraries: after `append(mutation.Key, "/cached"...)`, the value `amount=1200` read `achedt=1200`.
- **Cause:** the decoder returns slices whose capacity reaches the end of the response. Scans clipped them, and the feed did not.
- **Fix:** the feed clips keys and values. A review of the client's other slices found that `PrefixRange`, a running scan and a running watch kept the caller's bounds, prefix and token. They now copy them.
- **Cost:** a copy of the bounds per scan.
- **Tests:** `TestAppendToWatchedMutationChangesNoOther` and `TestRangesAndWatchesCopyTheirBounds` in `client`.
