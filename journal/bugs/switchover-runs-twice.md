# A resent procedure request ran a second time once a later procedure had replaced the first

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** The node that served a `switchover` was paused, and another operator switched back. The command moved to another node, and switched over again.

**Cause.** The control leader recognized only the request IDs of the latest site and membership procedures. It stored none for a one-step procedure, so a resent `standby suspend` also undid a `standby resume`.

**Fix.** `SiteState.past_procedures` keeps the last 16 replaced or one-step procedures of any kind. A command that has seen its procedure running resends with `procedure_id`, which never starts one. A request without that ID [could still run again](forgotten-request-runs-again.md) after 16 later procedures.

**Cost.** Three protobuf fields that earlier releases ignore, and up to 16 procedures in the site state.

**Tests.** `control`: `TestRepeatedRequestDoesNotUndoLaterProcedure` and `TestReplacedProcedureKeepsItsResult`.
