# Responses of `Admin` were in no budget

**Found by** an independent tester (a model), on access control.

**How it showed.** 300 unread lookups of a lost transaction of 3 MB took a node with a budget of 512 MiB to 1,100 MiB.

**Cause.** A lookup reads through internal calls, and only the gateway's responses counted as unsent.

**Fix.** Every unary `Admin` response counts toward its caller's share, beyond which read-only methods are refused. An administrator always gets the status. Lookups also wait for a slot.

**Cost.** With up to 1 GiB, a caller runs two lookups at once on a node.

**Test.** The scenario `unread-lookups-exceed-memory`.
