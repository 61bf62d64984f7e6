# A slow `Update` that scans many changing ranges misses its deadline.

- **Found by** an independent tester (a model), on locks and admission. With 100 ranges and 1 s of work, it failed after 27 or 28 attempts.
- **Cause:** the client [widens its locks to the whole read set](bug-slow-update-of-many-keys-starves.md) only for keys. For scans, each conflict adds one range.
- **Status:** open.
- **Test:** the scenario `many-ranges-still-starve`, an expected failure.
