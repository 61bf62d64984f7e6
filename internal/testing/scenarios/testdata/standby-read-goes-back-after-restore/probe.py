"""Reads one key from the standby, before and after the marker file appears."""

import sys
import time
from pathlib import Path

import plimsoll

with plimsoll.Client(sys.argv[1]) as db:
    for label in ("ready", "second"):
        while label == "second" and not Path(sys.argv[2]).exists():
            time.sleep(0.1)
        try:
            print(label, db.view(lambda transaction: transaction.get(b"invoice/1"), standby=True, max_age=plimsoll.ANY_AGE).decode())
        except plimsoll.HistoryDivergedError:
            print(label, "diverged")
