# SIGHUP ended services, and commands skipped their cleanup

**Symptom.** SIGHUP ended a node or a continuous backup, which systemd counts as a clean exit. It and a closed stdout ended other commands before their deferred calls, such as the release of an export's snapshot.

**Fix.** `cli.RunProcess` turns both into a cancellation. Services ignore SIGHUP, as does a command under `nohup`.

**Rejected on paper.** Cancelling on SIGPIPE: once it has a handler, Go delivers it for a broken socket too. The writer of stdout cancels on `EPIPE` instead.

**Test.** The scenario `signals-leave-nothing-behind`, which fails on cf0baf1d.
