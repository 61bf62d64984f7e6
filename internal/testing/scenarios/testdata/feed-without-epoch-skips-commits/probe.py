"""Prints "ready" just before it iterates over a feed without a start, and then the key of each transaction."""

import sys

import plimsoll

with plimsoll.Client(sys.argv[1]) as db:
    print("ready")
    try:
        for batch in db.watch(prefix=b"order/"):
            for transaction in batch.transactions:
                print(transaction.mutations[0].key.decode())
    except plimsoll.PlimsollError as error:
        print("error:", error)
