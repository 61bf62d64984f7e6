# A restart without `--retention` pruned a five-year backup to a week

**Found by** a reviewer (a model), who used the product as an operator would.

**Cause.** The retention was only a flag, with a default.

**Fix.** Each segment's header stores it, so it needs no replaceable object and is as durable as the log. A shorter one needs `--shorten-retention`.
A location of an earlier release has none. Without the flag nothing expires there, because refusing to start would end the backup of a service that was only upgraded. With the flag, a confirmation is needed if a base would expire at once.

**Tests.** `continuous`: `TestLocationKeepsItsRetention`, with a mutant.
