"""Commits 5,000 conditions at a time for 8 s. Arguments: ENDPOINTS KIND, which is none, delete or put: the mutation of each commit."""
import collections, os, sys, threading, time
import plimsoll

db, kind, counts, end_time = plimsoll.Client(sys.argv[1]), sys.argv[2], collections.Counter(), time.time() + 8


def send_commits():
    shot = plimsoll.OneShot()
    for _ in range(5000):
        shot.require_absent(os.urandom(100).hex().encode())
    if kind == "delete":
        shot.delete(b"absent")
    elif kind == "put":
        shot.put(b"written", b"value")
    while time.time() < end_time:
        try:
            db.commit(shot, timeout=2)
            counts["committed"] += 1
        except plimsoll.PlimsollError as error:
            counts[type(error).__name__] += 1


threads = [threading.Thread(target=send_commits) for _ in range(2)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
print(kind, dict(counts))
