# A large read never finished behind a router with a deep queue

**Found by** an independent tester (a model), on the fixes to the clients and feeds.

**Symptom.** 4 MB at 2 Mbit/s failed in Go and Python with a loss-based congestion control. So did Python's upload.

**Cause.** The transfer fills the queue, in which a retransmission or a ping then waits for seconds. That looks like a silent node.

**Fix.** For 10 s after a slow download has made progress, the Go client tolerates 10 s of silence.

**Open** in Python, which sees no partial message, and whose ping timeout is fixed when a channel opens. A timeout that doubles with each such failure was rejected on paper: a queue of 6 s takes three failures, and by then the ID of the upload has expired.

**Cost.** A node that dies during a slow download is noticed after 10 s.

**Tests.** Scenarios `large-read-fails-behind-router-queue` and, as an expected failure, `python-upload-fails-behind-router-queue`.
