"""The operations of a batch, and the rules that keep resends from reordering a document."""

from collections.abc import Mapping, Sequence
from itertools import zip_longest
from typing import cast

from worthwise._deleted_versions import Conditions
from worthwise._json import encode_json
from worthwise._problems import Effect, classify_write, describe_failed_resend, is_outcome_unknown, is_retry_safe
from worthwise.types import BatchResult, Problem

_CORRECTABLE_CODES = frozenset({"workspace_reopened", "document_overwritten"})
# Versions only rise, so every attempt that arrives later fails the same condition.
_PERMANENT_CONDITION_CODES = _CORRECTABLE_CODES.union(
    {"version_mismatch", "stale_source_version", "source_version_conflict", "workspace_deleted"}
)


class Entry:
    """One operation. If it has no JSON form, it has its result from the start."""

    def __init__(self, operation: Mapping[str, object]) -> None:
        self.workspace_id = str(operation.get("workspace_id"))
        self.document_key = (self.workspace_id, str(operation.get("document_id")))
        self.effect = classify_write(operation)
        self.has_source_version = self.effect is Effect.IDEMPOTENT_WRITE
        self.conditions: Conditions | None = None
        self.may_have_applied = False
        # An attempt without a response can still change the document, at any later time.
        self.may_apply_later = False
        self.result: BatchResult | None = None
        self.json = b""
        try:
            self.json = encode_json(operation)
        except (TypeError, ValueError) as error:
            detail = f"cannot encode the operation as JSON: {error}"
            self.result = Problem(status=400, code="invalid_request", detail=detail, retryable=False)

    def encode_operation(self) -> bytes:
        if self.conditions is None:
            return self.json
        deleted_version, bound = self.conditions
        # A gateway of release 0.2.0 refuses this field, so the header carries its initial value.
        bound_field = b'"max_overwritten_version":%d,' % bound if bound else b""
        return b'{"if_deleted_version":%d,%b%b' % (deleted_version, bound_field, self.json[1:])

    def record_result(self, result: BatchResult) -> None:
        problem = find_problem(result)
        if problem is None:
            self.result = result
            self.may_apply_later = False
            return
        self.result = describe_failed_resend(problem) if self.may_have_applied else problem
        unknown = is_outcome_unknown(problem)
        self.may_have_applied |= unknown
        self.may_apply_later = unknown or (self.may_apply_later and problem["code"] not in _PERMANENT_CONDITION_CODES)

    def is_resendable(self, problem: Problem, follows_resend: bool) -> bool:
        """`follows_resend` is true if an earlier operation on the document is resent, which may create it."""
        return (
            is_retry_safe(problem, self.effect)
            or (problem["code"] in _CORRECTABLE_CODES and self.conditions is not None and not self.may_have_applied)
            or (problem["status"] == 404 and follows_resend)
        )


class UnsettledDocuments:
    """The documents with an operation that may still apply, and so undo a later one."""

    def __init__(self) -> None:
        # The value is true if all such operations of the document have a source version.
        self._versioned_by_key: dict[tuple[str, str], bool] = {}

    def add_if_unsettled(self, entry: Entry) -> None:
        if entry.may_apply_later:
            versioned = self._versioned_by_key.get(entry.document_key, True)
            self._versioned_by_key[entry.document_key] = versioned and entry.has_source_version

    def refuse_if_unsafe(self, entry: Entry) -> bool:
        """Returns True, after giving `entry` its result, if an operation that was added earlier could undo it."""
        versioned = self._versioned_by_key.get(entry.document_key)
        if versioned is None or (versioned and entry.has_source_version):
            return False
        if not entry.may_have_applied:
            detail = (
                "not applied, because an earlier operation on the document has an unknown outcome and could undo this"
                " one; operations with a source_version are safe in any order"
            )
            entry.result = Problem(status=424, code="earlier_outcome_unknown", detail=detail, retryable=False)
        return True


def find_problem(result: BatchResult | None) -> Problem | None:
    return None if result is None or "version" in result else result


def classify_batch(entries: Sequence[Entry]) -> Effect:
    if any(entry.effect is Effect.WRITE for entry in entries):
        return Effect.WRITE
    # The resend of an operation that a later one has superseded gets 409.
    distinct = len({entry.document_key for entry in entries}) == len(entries)
    versioned = all(entry.has_source_version for entry in entries)
    return Effect.IDEMPOTENT_WRITE if distinct and versioned else Effect.CONDITIONAL_WRITE


def record_results(entries: Sequence[Entry], results: Sequence[BatchResult]) -> list[Entry]:
    """Returns the entries to resend. Only source versions let one follow a later operation on its document."""
    missing = Problem(status=504, code="outcome_unknown", detail="the response lacks this result", retryable=False)
    unsettled = UnsettledDocuments()
    resends_by_key: dict[tuple[str, str], set[Entry]] = {}
    for entry, received in zip_longest(entries, results[: len(entries)]):
        result = cast(BatchResult, received or missing)
        entry.record_result(result)
        problem = find_problem(result)
        resends = resends_by_key.get(entry.document_key)
        if problem and not unsettled.refuse_if_unsafe(entry) and entry.is_resendable(problem, resends is not None):
            resends_by_key.setdefault(entry.document_key, set()).add(entry)
        elif resends and (problem is None or entry.may_have_applied):
            resends -= {earlier for earlier in resends if not (earlier.has_source_version and entry.has_source_version)}
        unsettled.add_if_unsettled(entry)
    return [entry for entry in entries if entry in resends_by_key.get(entry.document_key, ())]
