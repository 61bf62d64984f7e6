# A slow `Update` that read more than 16 changing rows or ranges starved.

- **Found by** two independent testers (models), on commits and on clients. An `Update` of 20 rows and 600 ms did not commit in 40 s.
- **Cause:** the client locked at most 16 conflicting keys, and a 17th range replaced the oldest.
- **Fix:** after four conflicts that have named four keys, it locks all keys that the attempt has read. A further range extends its neighbor.
  Counting keys keeps a transaction with one hot row from locking the rows that it only shares with others.
- **Limit:** it locks 10,000 keys or 4 MiB of keys, which is one request. The locks of a second request would be granted after the snapshot.
- **Cost:** the writers of those rows wait for the attempt. A merged range also covers the keys between its parts.
- **Tests:** the scenario `slow-update-of-many-keys-starves`, and `starvation_test.go` in `client`.
