"""Deadlines and backoff."""

import math
import random
import time

from ._errors import (
    ConflictError,
    InvalidArgumentError,
    PlimsollError,
    SnapshotExpiredError,
    ThrottledError,
    UnavailableError,
)

# The first and the longest delay in seconds, for each error that is retried.
_BACKOFF_BOUNDS: dict[type[PlimsollError], tuple[float, float]] = {
    ConflictError: (0.001, 0.1),
    UnavailableError: (0.01, 0.25),
    ThrottledError: (0.02, 1.0),
    SnapshotExpiredError: (0.25, 0.5),
}
# This stops a transaction that always outlives its snapshot.
_MAX_EXPIRED_RETRIES = 3


class Retrier:
    """The deadline and the failure counts of one operation."""

    def __init__(self, timeout: float) -> None:
        if not 0 < timeout < math.inf:
            raise InvalidArgumentError(f"timeout is {timeout}, but must be a positive, finite number of seconds")
        self._deadline = time.monotonic() + timeout
        self._failure_counts: dict[type[PlimsollError], int] = {}

    def get_remaining_time(self) -> float:
        return max(0.0, self._deadline - time.monotonic())

    def wait_for_retry(self, error: PlimsollError) -> None:
        """Sleep before the next attempt, or raise error if there is none."""
        error_type = type(error)
        count = self._failure_counts[error_type] = self._failure_counts.get(error_type, 0) + 1
        is_exhausted = error_type is SnapshotExpiredError and count > _MAX_EXPIRED_RETRIES
        if error_type not in _BACKOFF_BOUNDS or is_exhausted:
            raise error
        minimum, maximum = _BACKOFF_BOUNDS[error_type]
        delay = min(minimum * 2 ** min(count - 1, 16), maximum) * random.uniform(0.5, 1)
        time.sleep(min(delay, self.get_remaining_time()))
        if not self.get_remaining_time():
            raise error
