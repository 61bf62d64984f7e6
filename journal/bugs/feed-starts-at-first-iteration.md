# A feed missed the commits between the call and its first iteration

**Found by** a reviewer (a model), who used the product as an operator would.

**Cause.** Python's generator and Go's iterator chose the start in their bodies. Java chose it in the constructor.

**Fix.** Both choose it before they return.

**Tests.** `client`: `TestFeedStartsAtTheCall`. Python: `test_feed_starts_at_the_call`.
