# A manual arranged by reader

## Problem

`docs/` was 23 pages in one directory. Without the command reference they had 33,000 words at 4d6bfe6, and 36,600 once the work on upgrades, limits and
storage had added to them (`wc -w`, which also counts table bars). An operator had to read the architecture page to understand the guarantees, which spoke of cuts, bases and
watermarks without defining them. Figures of several builds stood side by side, some of them twice. Nothing checked links, and two comments cited a journal entry that did not exist.

## Choice

The pages are in five directories by reader. Shorter sentences could not halve them, because they were already terse. Without the performance page, they went from 33,900 words to 18,300 in four ways:

| Text | Where it is now |
|---|---|
| Drill results and the costs of single operations, all measured before direct reads and the new tables | [drill-results.md](drill-results.md), [operation-costs.md](operation-costs.md) |
| The faults, checks and gaps of each test suite, and the complete JSON fields of `bench` | A README beside each package. Only someone who changes a suite needs them. These words were moved, not saved. |
| Flags, `txn` statements and fault fields | Deleted, because the generated command reference or the type's comments have them |
| Tuning constants and repeated explanations | Deleted. The constants are in the code, with their reasons in this journal. |

The numbered rules of the architecture page stay nearly word for word, because comments and mutants cite them. The runbooks keep every command, because a test runs them.

`internal/testing/manual` parses every Markdown file with goldmark and checks relative links and anchors. A regular expression would take the comments in shell blocks for headings.
It also checks the pages that source files cite.

## What the rewrite found

- `review.md` had been overwritten by a later review. The first one is back as [code-review.md](code-review.md).
- The changelog did not say that 4d6bfe6 refuses `budgets.cache`, which would have stopped a rollback.
- "Attach a standby" lacked `cert renew`. Its steps were run with TLS on a one-site deployment, and the primary needs no restart.
- Rule S4 said that memory never depends on the size of the data, but table indexes and filters now do.
- The lag limit returns at a fifth of the limit or 450 ms, whichever is more. The page had only the first.

## After the change feed and the continuous backup

Their pages and figures brought the manual to 21,900 words. Rewording again gained little, so about 1,500 went where a fact stood twice: the API's read options
(in `kv.proto`), the flags of `watch` and the refusals of `reconcile apply` (in the command reference), the meanings of single metrics (in their `HELP` lines), the reports' JSON fields (in the packages' READMEs),
and the runbooks' table of contents and their copies of the failover rules.

A comparison with the code found sentences that a change had outdated on a page that it did not touch:

- Rule C2 said that no client repeats a commit, which a `repeatable` one does.
- The architecture page had the first, rejected rule for balancing leaders.
- The changelog said that `backup` reads each file back, which format 3 replaced by decoding each block. It also did not list that format as an upgrade step, although 4d6bfe6 refuses it.
- The API's error table lacked the feed's two codes, and the drills claimed every promise, but check only P1 to P10.
