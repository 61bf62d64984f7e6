# A packed list counted as one element of a request

**Found by** a reviewer (a model), by reading the code.

**Symptom.** A `vote_shards` of any length passed the limit on elements, and its decoded memory was not reserved.

**Cause.** `CountElements` counted fields, and one packed field has many elements.

**Fix.** It counts the values in a packed field.

**Cost.** None.

**Tests.** `grpccodec`: `TestElementsOfPackedListAreCounted`.
