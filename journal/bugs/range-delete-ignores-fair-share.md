# Another caller's requests got a large range delete refused

**Found by** reading the code, after a test of fairness between callers. It was not shown on real processes.

**Cause.** A range delete grows once it has listed its keys. The gateway refused that growth whenever all requests together had reached the byte limit, although it admits any other commit of a caller below its fair share.

**Fix.** The growth has the same exception.

**Test.** `TestRangeDeleteBelowFairShareGrowsBeyondByteLimit`.
