# The Python and Java clients hid a commit, or reported one that never ran

**Found by** an independent tester (a model), on earlier leads.

| Symptom | Cause | Fix |
|---|---|---|
| Python raised a plain `SystemExit` or `KeyboardInterrupt` for a committed transaction. | The handler caught only some types, and ended before the `Result` was built. | One handler in `update` covers everything from the sending of a commit on. CPython checks for no signal between it and the caller. `CommitExitError` keeps the exit code. |
| Python's `update` succeeded for a generator function, whose body never ran. | Only coroutines were refused. | A generator that an update returns is refused if it refers to the transaction, or if the transaction is unused, as under a decorator. One over finished reads still works. |
| Java's `complete` and `completeOnTimeout` ended the future, and the commit followed. | Only `cancel` and `completeExceptionally` stopped the call. | Every method that ends the future stops the call, or is refused. |

With that fix, the reproduction survived thousands of interrupts and then hung: one had left a process-wide lock of grpcio held, which blocked a new `Client` too.
The main thread now hands each unary call to a thread of its own, which costs it one thread start per call.
Another tester (a model) found that this broke commits from finalizers, where no thread can start; such a call is made directly.

A second signal inside Python's handler can still replace its error. The original is then in `__context__`.

**Tests.** `test_commit.py`: `test_exit_during_commit_is_unknown_outcome`, `test_interrupt_after_commit_is_unknown_outcome`, `test_main_thread_does_not_enter_grpc` and `test_generator_function_is_refused`. `CommitOutcomeTest.refusesCancellationDuringCommit`.
