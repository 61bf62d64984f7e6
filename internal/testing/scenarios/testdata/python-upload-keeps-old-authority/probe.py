"""Writes a small and a large value once the marker file exists."""

import sys
import time
from pathlib import Path

import plimsoll

endpoints, ca_file, token_path, marker_path = sys.argv[1:]
with plimsoll.Client(endpoints, ca_file=ca_file, token=Path(token_path).read_text(), timeout=15) as db:
    db.put(b"small", b"value")
    print("ready")
    while not Path(marker_path).exists():
        time.sleep(0.1)
    db.put(b"small", b"value")
    try:
        db.put(b"large", bytes(200_000))
    except plimsoll.PlimsollError as error:
        db.put(b"small", b"value")
        print(f"small writes succeed, but one of 200 kB raises {type(error).__name__}: {str(error)[:300]}")
        sys.exit(1)
print("both writes succeed")
