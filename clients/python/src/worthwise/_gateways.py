"""Sends requests to the gateways in turn, avoids those that failed recently, and applies the retry rules."""

import asyncio
import os
import re
import ssl
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import quote

import httpx

from worthwise._backoff import Backoff
from worthwise._json import decode_json
from worthwise._problems import (
    Effect,
    WorthwiseError,
    describe_failed_resend,
    describe_lost_response,
    is_outcome_unknown,
    is_retry_safe,
    parse_gateway_problem,
)
from worthwise.types import Problem

_AVOIDANCE_PERIOD = 5.0
_SLOW_FAILURE_TIME = 1.0
_CONNECT_TIMEOUT = 3.0


@dataclass(frozen=True)
class ApiRequest:
    method: str
    target: str
    effect: Effect
    body: bytes | None = None
    if_version: int | None = None
    keep_notation: bool = False
    # The seconds for which the server may hold the request. They are added to the request timeout.
    server_wait: float = 0
    headers: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Attempt:
    """The decoded `value` of a response, or else a `problem`."""

    value: Any = None
    problem: Problem | None = None
    retry_after: float = 0
    permanent: bool = False
    timed_out: bool = False
    headers: Mapping[str, str] = field(default_factory=dict)


def encode_id(identifier: str) -> str:
    """HTTP clients resolve dot segments, so the document ".." would address its workspace."""
    if identifier in ("", ".", ".."):
        raise ValueError(f'invalid ID {identifier!r}: an ID is not empty, "." or ".."')
    return quote(identifier, safe="")


class _NotSentError(Exception):
    """No byte of the request was sent."""


class GatewayPool:
    def __init__(
        self,
        gateways: Sequence[str],
        api_key: str,
        ca_file: str | os.PathLike[str] | None,
        request_timeout: float,
        retry_timeout: float,
    ) -> None:
        if not gateways or not all(re.match(r"https?://[^/\s]", url) for url in gateways):
            raise ValueError(f"invalid gateways={gateways!r}: expected a list of at least one http or https URL")
        if not re.fullmatch(r"[!-~]+", api_key.strip()):
            raise ValueError("api_key must consist of printable ASCII characters")
        self._urls = [url.rstrip("/") for url in gateways]
        self._request_timeout = request_timeout
        self._retry_timeout = retry_timeout
        self._avoided_until_by_url = dict.fromkeys(self._urls, -_AVOIDANCE_PERIOD)
        self._next_index = 0
        self._http = httpx.AsyncClient(
            headers={"Authorization": f"Bearer {api_key.strip()}"},
            verify=ssl.create_default_context(cafile=ca_file),
            timeout=httpx.Timeout(None, connect=_CONNECT_TIMEOUT),
            # A silent gateway must not hold the connections that requests to the others need.
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=64),
            trust_env=False,
        )

    async def close(self) -> None:
        await self._http.aclose()

    def create_backoff(self) -> Backoff:
        return Backoff(self._request_timeout, self._retry_timeout, len(self._urls))

    async def send_request(self, request: ApiRequest) -> Any:
        """Sends `request` until it succeeds or no retry is permitted."""
        return (await self.send_until_success(request)).value

    async def send_until_success(self, request: ApiRequest) -> Attempt:
        """The same, but returns the successful attempt, which has the headers of the response."""
        backoff = self.create_backoff()
        may_have_applied = False
        while True:
            attempt = await self.send_once(request, backoff)
            problem = attempt.problem
            if problem is None:
                return attempt
            can_retry = not attempt.permanent and is_retry_safe(problem, request.effect)
            if not (can_retry and await backoff.sleep_before_retry(attempt.retry_after)):
                raise WorthwiseError(
                    describe_failed_resend(problem) if may_have_applied else problem,
                    attempt.headers.get("X-Request-Id"),
                )
            may_have_applied |= request.effect is not Effect.READ and is_outcome_unknown(problem)

    async def send_once(self, request: ApiRequest, backoff: Backoff) -> Attempt:
        """Delivers `request` at most once. Gateways that accept no connection are skipped."""
        cause = ""
        for url in self._order_gateways(backoff):
            start_time = time.monotonic()
            try:
                timeout = backoff.compute_attempt_timeout(request.effect, request.server_wait)
                response = await self._exchange_messages(url, request, timeout)
                attempt = _decode_response(url, request, response)
            except _NotSentError as error:
                self._avoid_gateway(url)
                cause = str(error)
                continue
            except (httpx.RequestError, OSError, ValueError) as error:
                timed_out = isinstance(error, TimeoutError)
                self._avoid_gateway(url)
                backoff.record_failure(url, timed_out)
                problem = describe_lost_response(request.effect, f"no valid response from {url}: {error!r}")
                return Attempt(problem=problem, timed_out=timed_out)
            failed = response.status_code >= 500
            if failed:
                backoff.record_failure(url, timed_out=False)
            # A gateway that is cut off fails slowly, and one that is stopping closes its connections.
            slow = time.monotonic() - start_time >= _SLOW_FAILURE_TIME
            if (failed and slow) or response.headers.get("Connection") == "close":
                self._avoid_gateway(url)
            return attempt
        detail = f"cannot connect to {', '.join(self._urls)}: {cause}"
        return Attempt(
            problem=Problem(status=503, code="unavailable", detail=detail, retryable=True),
            permanent="CERTIFICATE_VERIFY_FAILED" in cause,
        )

    def _order_gateways(self, backoff: Backoff) -> list[str]:
        start_index = self._next_index
        self._next_index = (start_index + 1) % len(self._urls)
        now = time.monotonic()
        return sorted(
            self._urls[start_index:] + self._urls[:start_index],
            key=lambda url: (backoff.failure_counts_by_url[url], self._avoided_until_by_url[url] > now),
        )

    def _avoid_gateway(self, url: str) -> None:
        self._avoided_until_by_url[url] = time.monotonic() + _AVOIDANCE_PERIOD

    async def _exchange_messages(self, url: str, request: ApiRequest, attempt_timeout: float) -> httpx.Response:
        sending_started = False

        async def record_event(name: str, _details: object) -> None:
            nonlocal sending_started
            sending_started |= name.endswith("send_request_headers.started")

        headers = dict(request.headers)
        if request.body is not None:
            headers["Content-Type"] = "application/json"
        # With this header, a gateway refuses a path in which a proxy has resolved an ID such as "x/../keep".
        if "%2F" in (path := request.target.partition("?")[0]):
            headers["Worthwise-Path"] = path
        if request.if_version is not None:
            headers["If-Match"] = f'"{request.if_version}"'
        try:
            # The timeouts of httpx limit each read, and not the whole response.
            async with asyncio.timeout(attempt_timeout):
                return await self._http.request(
                    request.method,
                    url + request.target,
                    content=request.body,
                    headers=headers,
                    extensions={"trace": record_event},
                )
        except (httpx.RequestError, OSError) as error:
            if sending_started:
                raise
            raise _NotSentError(repr(error)) from error


def _decode_response(url: str, request: ApiRequest, response: httpx.Response) -> Attempt:
    status = response.status_code
    retry_after_header = response.headers.get("Retry-After", "")
    retry_after = int(retry_after_header) if retry_after_header.isdecimal() else 0
    if response.is_success:
        value = None if status == 204 else decode_json(response.content, request.keep_notation)
        return Attempt(value=value, retry_after=retry_after, headers=response.headers)
    problem = None
    if response.headers.get("Content-Type", "").startswith("application/problem+json"):
        problem = parse_gateway_problem(status, response.content)
    if problem is None:
        # A proxy can answer 503 after it has forwarded the request, so only a gateway's own 503 is a refusal.
        detail = f"{url} answered {status} without a problem document of a gateway"
        problem = (
            describe_lost_response(request.effect, detail)
            if status >= 500
            else Problem(status=status, code="unexpected_response", detail=detail, retryable=status == 429)
        )
    return Attempt(problem=problem, retry_after=retry_after, headers=response.headers)
