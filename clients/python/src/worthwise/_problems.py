"""The errors of the API, and which of them permit a resend."""

import json
from collections.abc import Mapping
from enum import Enum, auto
from typing import cast

from worthwise.types import Problem


class WorthwiseError(Exception):
    """A request failed after all permitted retries. A network failure has status 503 or 504, like the API's own."""

    def __init__(self, problem: Problem, request_id: str | None = None) -> None:
        super().__init__(problem)
        # The X-Request-Id of the last attempt, or None if that got no response.
        self.request_id = request_id
        self.problem = problem
        self.status = problem["status"]
        self.code = problem["code"]

    def __str__(self) -> str:
        return f"{self.problem['detail']} ({self.status} {self.code})"


class Effect(Enum):
    """Determines whether a request may be resent after an unknown outcome."""

    READ = auto()
    IDEMPOTENT_WRITE = auto()
    # Its resend is safe, but is refused if an earlier attempt has applied, which leaves the outcome unknown.
    CONDITIONAL_WRITE = auto()
    WRITE = auto()


def classify_write(fields: Mapping[str, object]) -> Effect:
    if fields.get("op") in ("restore", "restrict"):
        return Effect.WRITE
    if fields.get("source_version") is not None:
        return Effect.IDEMPOTENT_WRITE
    return Effect.WRITE if fields.get("if_version") is None else Effect.CONDITIONAL_WRITE


def is_outcome_unknown(problem: Problem) -> bool:
    return problem["status"] >= 500 and problem["status"] != 503 and problem["code"] != "document_damaged"


def is_retry_safe(problem: Problem, effect: Effect) -> bool:
    return effect is not Effect.WRITE if is_outcome_unknown(problem) else problem["status"] in (429, 503)


def describe_failed_resend(problem: Problem) -> Problem:
    """The error of a resend says nothing about the earlier attempt, whose outcome therefore stays unknown."""
    if is_outcome_unknown(problem):
        return problem
    detail = (
        "an earlier attempt may have taken effect; its resend got"
        f" {problem['status']} {problem['code']}: {problem['detail']}"
    )
    return Problem(status=504, code="outcome_unknown", detail=detail, retryable=problem["retryable"])


def describe_lost_response(effect: Effect, detail: str) -> Problem:
    if effect is Effect.READ:
        return Problem(status=503, code="unavailable", detail=detail, retryable=True)
    return Problem(status=504, code="outcome_unknown", detail=detail, retryable=effect is not Effect.WRITE)


def parse_gateway_problem(status: int, body: bytes) -> Problem | None:
    """Returns None unless `body` has the fields of a gateway's error. Proxies use the same media type."""
    try:
        fields = json.loads(body)
    except ValueError:
        return None
    match fields:
        case {"status": int(body_status), "code": str(code), "detail": str()} if body_status == status:
            pass
        case _:
            return None
    retryable = fields.get("retryable")
    # These two statuses state that nothing was written, and that a document is absent.
    if status == 503 and not (retryable is True and code in ("unavailable", "version_not_searchable")):
        return None
    if fields.get("unknown_endpoint") is True:
        fields["code"] = "unknown_endpoint"
    elif status == 404 and not isinstance(retryable, bool):
        return None
    return cast(Problem, fields | {"retryable": retryable is True})
