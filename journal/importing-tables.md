# Importing other databases' files

## Problem

`import` read only its own JSON Lines, so a migration began with a converter. Parsing was slow too: each line got a new `encoding/json` decoder, and reading stopped while 8 MiB were parsed.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| The CSV reader | About 70 lines of our own | `encoding/csv` cannot tell PostgreSQL's NULL from `""`, turns a quoted CRLF into LF, and cannot be divided among cores. |
| Types | Strings, except for `--json-columns` | Guessing makes a number of the postal code `007` in one row, and a string in the next. |
| The delimiter and the header | The first line that has all of the key's columns under some delimiter | Counting characters is a guess. Here the user has already named what must be found. |
| JSON | `jsontext`, which was already a dependency, and validates while it skips values | |
| `--if-absent` | Read the batch's keys, and commit the absent ones on that condition | A failed condition names one key, so conditions alone take a round trip per existing row. |

One goroutine finds the ends of records, and passes 512 KiB at a time to the parsers. After a failed read it drops the buffered rest, whose last record may be cut short and still look valid.

## Results

PostgreSQL 15 exported a million rows with quotes, line breaks, tabs, backslashes, NULLs, empty strings and `jsonb`. After an import of its CSV and of its text format, every row equalled its `row_to_json`.
Single runs on three busy cores, which the node shared in the last two:

| | Input | Time | CPU of the command |
|---|---|---|---|
| Check an `export`, before | 310 MB | 6.8 s | 11.1 s |
| The same, after | | 1.8 s | 2.8 s |
| Check plain objects | 241 MB | 2.0 s | 2.3 s |
| Check CSV | 181 MB | 1.7 s | 2.7 s |
| Import CSV into one node | 181 MB | 5.6 s | 3.4 s |
| `export` | 310 MB of output | 3.0 s | 3.3 s |

So the command needs about two cores for 100 MB/s, and that node was the limit. A deployment that takes 100 MB/s was not measured.
