# Two callers on slow links stopped everyone's large reads

**Found by** an independent tester (a model), on the [shares of unread responses](unread-responses-stop-other-reads.md).

**How it showed.** Two tokens received responses of 33 MB at 500 KB/s, and a third could not read 2 MB for a minute.

**Cause.** A caller below its share keeps a result of any size. Two of them thus exceeded the bound on all shares, which left none for a caller without unread responses.

**Fix.** Such results stop at 19/10 of the budget. The rest, up to 9/4, is a reserve for the callers that hold at most 1/12, which covers the largest value. Each takes at most half of what the others have left of it.

**Rejected.** Refusing every result that exceeds the share keeps a caller below it, so its reads would never wait and its stalled connections never be closed.

**Cost.** Unread responses can take 9/4 of the budget. The former rule allowed slightly less. While several callers are beyond their shares, a response of tens of megabytes still gets `THROTTLED`.

**Test.** `TestCallersWithLargeResponsesLeaveRoomForOthers`.
