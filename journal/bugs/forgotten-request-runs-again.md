# A procedure request ran again after 16 later procedures

**Found by** the developer (a model) of [the earlier fix](switchover-runs-twice.md), as its known limit.

**Symptom.** A command that had got no report and resent its request after 16 other procedures started its own a second time.

**Cause.** The site remembers 16 request IDs, and took a forgotten one for a new one.

**Fix.** From deployment version 5, the site counts the procedures that it has forgotten. A command sends the count of procedures that it saw before its first attempt. If a later one has been forgotten, the request starts nothing and its result is unknown.
A program that calls `RunProcedure` itself must set `known_procedure_count`, because nothing else dates its request.

**Cost.** Three protobuf fields.

**Test.** `control`: `TestForgottenRequestDoesNotRunAgain`.
