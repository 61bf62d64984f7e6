"""Starts a feed once the marker file exists, and prints its keys."""

import sys
import time
from pathlib import Path

import plimsoll

db = plimsoll.Client(sys.argv[1], timeout=120)
print("ready")
while not Path(sys.argv[2]).exists():
    time.sleep(0.1)
print("watching")
try:
    for batch in db.watch(prefix=b"order/"):
        for transaction in batch.transactions:
            print(transaction.mutations[0].key.decode())
except plimsoll.PlimsollError as error:
    print("error", repr(error))
