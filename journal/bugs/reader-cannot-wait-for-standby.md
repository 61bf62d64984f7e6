# A durability policy broke the transactions of readers

**Found by** an independent tester (a model), on processes with TLS.

**Symptom.** With the role `read`, `txn 'get invoice/1'` reported an unknown outcome whenever the standby lacked the row's last write. The role `write` got the row.

**Cause.** The clients end an `Update` that has only read, and a `View` that asks for durability, with an empty commit that waits for the standby. Every commit needed the role `write`.

**Fix.** A commit with no field but `durability` and `read_point` needs only the role `read`. It reaches no shard.

**Test.** `TestRoles`.
