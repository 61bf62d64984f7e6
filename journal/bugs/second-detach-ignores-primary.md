# The override of `site detach` covers a running primary

**Found by** a model's review of [an earlier fix](detach-beside-arbiters.md). Both triggers need a false `--allow-unreported-loss`, which the command could have noticed.

| Trigger | Cause |
|---|---|
| A read-only result is detached again, as its own error advises. | Its state and configuration name neither the other site nor the witness, so nobody was asked. |
| The primary is paused. | Any failed status request counted as silence, also one whose credentials were rejected. |

**Fix.** The result is read-only while a node or the witness of the original deployment accepts connections, unless its site has agreed. The plan stores their addresses for the next detachment.

Asking for consent in the second detachment was rejected: it needs the old credentials, which may be gone. The operator stops the other site instead.

**Test.** The scenario `second-detach-ignores-primary`.
