"""Resumes one token with the Python client and with `plimsoll watch`, while other feeds occupy the primary."""

import base64
import os
import subprocess
import sys
import threading

import grpc
import plimsoll
from plimsoll._proto import feed_pb2

OCCUPATION_SECONDS = 15
endpoints, token, binary, control = sys.argv[1:]
primary_address = endpoints.split(",")[0]
db = plimsoll.Client(endpoints)

watch = grpc.insecure_channel(primary_address).unary_stream("/plimsoll.v1.Feed/Watch")
streams = []
while control != "1":
    stream = watch(feed_pb2.WatchRequest(unconfirmed=True).SerializeToString())
    try:
        next(stream)
    except grpc.RpcError as error:
        assert error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED, error
        break
    streams.append(stream)
    assert len(streams) < 100
threading.Timer(OCCUPATION_SECONDS, lambda: [stream.cancel() for stream in streams]).start()

command = [binary, "--endpoints", endpoints, "watch", "--standby", "--prefix", "second", "--resume", token]
go_consumer = subprocess.Popen(["timeout", "50", *command], stdout=subprocess.PIPE, text=True)
failure = None
try:
    resume_token = base64.urlsafe_b64decode(token + "==")
    next(batch for batch in db.watch(resume_token=resume_token, standby=True, prefix=b"second") if batch.transactions)
except plimsoll.HistoryExpiredError as error:
    failure = error
go_line = go_consumer.stdout.readline()
go_consumer.terminate()
assert '"second"' in go_line, "the Go consumer has not received the transaction"
if failure:
    print(f"the Go consumer resumed the token, but Python raised HistoryExpiredError: {failure}")
    os._exit(1)
print("both consumers resumed the token")
os._exit(0)
