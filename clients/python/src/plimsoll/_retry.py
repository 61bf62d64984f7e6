"""Deadlines and backoff."""

import math
import numbers
import random
import time

from ._errors import (
    ConflictError,
    InvalidArgumentError,
    PlimsollError,
    SnapshotExpiredError,
    StandbyBehindError,
    ThrottledError,
    UnavailableError,
)

# The first and the longest delay in seconds, for each error that is retried.
_BACKOFF_BOUNDS: dict[type[PlimsollError], tuple[float, float]] = {
    ConflictError: (0.001, 0.1),
    UnavailableError: (0.01, 0.25),
    ThrottledError: (0.02, 1.0),
    SnapshotExpiredError: (0.25, 0.5),
    StandbyBehindError: (0.01, 0.05),
}
# This stops a transaction that always outlives its snapshot, and a read of a standby whose nodes are all behind.
_MAX_LIMITED_RETRIES = 3
# About three years. gRPC's deadlines and the timeouts of threading overflow at a few hundred.
_MAX_DURATION = 1e8


def clamp_duration(name: str, duration: object) -> float:
    """Return the argument duration in seconds, reduced to what every timer accepts."""
    if not isinstance(duration, numbers.Real) or duration <= 0 or not duration < math.inf:
        raise InvalidArgumentError(f"{name} is {duration!r}, but must be a positive, finite number of seconds")
    return float(duration) if duration < _MAX_DURATION else _MAX_DURATION


class Retrier:
    """The deadline and the failure counts of one operation."""

    def __init__(self, timeout: float) -> None:
        self._deadline = time.monotonic() + clamp_duration("timeout", timeout)
        self._failure_counts: dict[type[PlimsollError], int] = {}
        self._last_error: PlimsollError | None = None

    def create_request_retrier(self) -> "Retrier":
        """Return a Retrier with this deadline, whose backoff starts anew."""
        retrier = Retrier(_MAX_DURATION)
        retrier._deadline = self._deadline
        return retrier

    def get_remaining_time(self) -> float:
        return max(0.0, self._deadline - time.monotonic())

    def wait_for_retry(self, error: PlimsollError) -> None:
        """Sleep before the next attempt, or raise error if there is none."""
        error_type = type(error)
        if error_type is UnavailableError and self._last_error and not self.get_remaining_time():
            # The previous error explains why the timeout has ended.
            raise self._last_error
        self._last_error = error
        count = self._failure_counts[error_type] = self._failure_counts.get(error_type, 0) + 1
        is_exhausted = error_type in (SnapshotExpiredError, StandbyBehindError) and count > _MAX_LIMITED_RETRIES
        if error_type not in _BACKOFF_BOUNDS or is_exhausted:
            raise error
        minimum, maximum = _BACKOFF_BOUNDS[error_type]
        delay = min(minimum * 2 ** min(count - 1, 16), maximum) * random.uniform(0.5, 1)
        time.sleep(min(delay, self.get_remaining_time()))
        if not self.get_remaining_time():
            raise error
