"""Commits 60 values of 100 kB at once."""

import collections
import concurrent.futures
import os
import sys
import time

import plimsoll


def write_row(index: int) -> str:
    try:
        db.put(b"row/%d" % index, os.urandom(100_000))
    except plimsoll.PlimsollError as error:
        return type(error).__name__
    return "committed"


with plimsoll.Client(sys.argv[1], timeout=300) as db:
    start_time = time.monotonic()
    counts = collections.Counter(concurrent.futures.ThreadPoolExecutor(60).map(write_row, range(60)))
print(f"Python after {time.monotonic() - start_time:.0f} s: {dict(counts)}")
sys.exit(0 if counts["committed"] == 60 else 1)
