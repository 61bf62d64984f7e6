# A slow `Update` that scans many changing ranges misses its deadline.

- **Found by** an independent tester (a model), on locks and admission. With 100 ranges and 1 s of work, it failed after 27 or 28 attempts.
- **Cause:** the client [widens its locks to the whole read set](slow-update-of-many-keys-starves.md) only for keys. For scans, each conflict adds one range.
- **Fix:** after four conflicts and with four locked ranges, the client locks all ranges that the attempt has scanned. The scenario takes 7 attempts.
- **Cost:** they are merged into 16 ranges, so the locks also hold back writers in the gaps. Programs need the new client.
- **Test:** the scenario `many-ranges-still-starve`.
