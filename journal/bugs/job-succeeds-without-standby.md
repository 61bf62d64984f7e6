# A job succeeded without the standby while the lag limit was lifted

**Found by** a model that compared the command reference with the manual.

**Symptom.** After `standby suspend` and a link failure, `import` succeeded. The promoted standby had none of its 100 rows, although the reference says that both sites have them.

**Cause.** The wait for the standby ended at once if the limit was lifted, for any reason.

**Fix.** It ends early only in a deployment without a standby. Otherwise the job waits for up to a minute, or 2 s if the other site is silent or fenced, and then fails with its rows written and its progress kept.
A later run finishes it. `--without-standby` accepts the risk, which a site needs after a promotion if the old primary is gone.

**Cost.** Scripts that run a job while the limit is lifted need the flag.

**Tests.** The scenario `job-succeeds-without-standby`, and `acceptance`: `TestImportFailsAfterFailoverAndResumes`.
