"""Adapts the size of batch requests to proxies and slow links."""

_MAX_BYTES = 4 << 20
_MIN_REFUSED_BYTES = 64 << 10
_MIN_TIMED_OUT_BYTES = 256 << 10


class BatchSizeLimit:
    """The limit of a proxy is permanent. That of a slow link lasts until requests are fast again."""

    def __init__(self, request_timeout: float) -> None:
        self.max_bytes = _MAX_BYTES
        self._proxy_max_bytes = _MAX_BYTES
        self._max_fast_time = request_timeout / 16

    def record_too_large(self, size_bytes: int) -> None:
        if size_bytes > _MIN_REFUSED_BYTES:
            self._proxy_max_bytes = min(self._proxy_max_bytes, max(_MIN_REFUSED_BYTES, size_bytes // 2))
            self.max_bytes = min(self.max_bytes, self._proxy_max_bytes)

    def record_timeout(self, size_bytes: int) -> None:
        if size_bytes > _MIN_TIMED_OUT_BYTES:
            self.max_bytes = min(self.max_bytes, max(_MIN_TIMED_OUT_BYTES, size_bytes // 2))

    def record_success(self, size_bytes: int, elapsed_time: float) -> None:
        if elapsed_time < self._max_fast_time:
            self.max_bytes = max(self.max_bytes, min(self._proxy_max_bytes, 2 * size_bytes))
