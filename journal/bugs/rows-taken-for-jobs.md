# An imported or written row with a reserved prefix was taken for an unfinished restore

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** After `import` of the key `\x00plimsoll/restore-in-progress`, `backup` refused to run.

**Cause.** Jobs run in clients with the role `write`, so the nodes accepted any write to their two prefixes.

**Fix.** `import` refuses both prefixes with the line number. A gateway refuses a `Put` or `Add` there unless the transaction also reads, or has a condition on, a job's row, which every job of every release does.
Requiring a role or a new field would have broken the released `import` and `restore`. A caller with the role `write` can therefore still imitate a job on purpose, as it can run one.

**Cost.** Two prefix comparisons per mutation.

**Tests.** `gateway`: `TestInvalidRequestsAreRefusedWithoutMessages`. `jsonl`: `TestInvalidLineIsReportedByNumber`.
