"""Commits a one-shot transaction of 4 MB. The arguments are the endpoints, the CA bundle and a client certificate."""

import os
import sys
import time

import plimsoll

transaction = plimsoll.OneShot()
for index in range(4):
    transaction.put(b"document/%d" % index, os.urandom(1_000_000))
with plimsoll.Client(sys.argv[1], ca_file=sys.argv[2], certificate_file=sys.argv[3], timeout=120) as db:
    start_time = time.monotonic()
    try:
        db.commit(transaction)
    except plimsoll.PlimsollError as error:
        print(f"the commit failed after {time.monotonic() - start_time:.0f} s: {error!r}")
        sys.exit(1)
print(f"the commit took {time.monotonic() - start_time:.0f} s")
