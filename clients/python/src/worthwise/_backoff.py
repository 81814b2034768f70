"""The timeouts of the attempts of one request, and the delays between them."""

import asyncio
import random
import time
from collections import Counter

from worthwise._problems import Effect

_FIRST_DELAY = 0.05
_MAX_DELAY = 2.0
_MIN_ATTEMPT_TIMEOUT = 1.0


class Backoff:
    """Delays grow exponentially, with jitter, within `retry_timeout`. All times are in seconds."""

    def __init__(self, request_timeout: float, retry_timeout: float, gateway_count: int) -> None:
        self.failure_counts_by_url: Counter[str] = Counter()
        self._request_timeout = request_timeout
        self._retry_timeout = retry_timeout
        # A single URL may be that of a load balancer, so it counts as two gateways.
        self._max_shortened_count = max(1, gateway_count - 1)
        self._deadline = time.monotonic() + retry_timeout
        self._timeout_count = 0
        self._delay = _FIRST_DELAY

    def compute_attempt_timeout(self, effect: Effect, server_wait: float) -> float:
        """Shortens an attempt that can be repeated, so that a silent gateway leaves time for another."""
        if effect is not Effect.CONDITIONAL_WRITE:
            share = (self._retry_timeout - server_wait) / (2 << self._timeout_count)
        elif self._request_timeout > self._retry_timeout:
            return self._request_timeout
        else:
            share = self._retry_timeout - _MIN_ATTEMPT_TIMEOUT
        can_retry = (
            effect is not Effect.WRITE
            and self._timeout_count < self._max_shortened_count
            and share >= _MIN_ATTEMPT_TIMEOUT
            and time.monotonic() + server_wait + share + self._delay < self._deadline
        )
        return server_wait + (min(share, self._request_timeout) if can_retry else self._request_timeout)

    def record_failure(self, url: str, timed_out: bool) -> None:
        self.failure_counts_by_url[url] += 1
        self._timeout_count += timed_out

    async def sleep_before_retry(self, retry_after: float) -> bool:
        """Returns False at once if the next attempt would begin after the retry timeout."""
        delay = retry_after + random.uniform(self._delay / 2, self._delay)
        self._delay = min(2 * self._delay, _MAX_DELAY)
        if time.monotonic() + delay > self._deadline:
            return False
        await asyncio.sleep(delay)
        return True
