"""Divides operations into requests, sends those in order, and resends the operations for which that is safe."""

import time
from collections.abc import Iterable
from typing import cast

from worthwise._backoff import Backoff
from worthwise._batch_entries import Entry, UnsettledDocuments, classify_batch, find_problem, record_results
from worthwise._batch_size import BatchSizeLimit
from worthwise._deleted_versions import MAX_OVERWRITTEN_VERSION_HEADER, Conditions, DeletedVersions
from worthwise._gateways import ApiRequest, Attempt, GatewayPool
from worthwise._problems import Effect
from worthwise.types import BatchResult, WriteOperation

_MAX_OPERATION_COUNT = 1000


class BatchWriter:
    def __init__(self, gateways: GatewayPool, deleted_versions: DeletedVersions, request_timeout: float) -> None:
        self._gateways = gateways
        self._deleted_versions = deleted_versions
        self._size_limit = BatchSizeLimit(request_timeout)

    async def write_operations(self, operations: Iterable[WriteOperation]) -> list[BatchResult]:
        unsettled = UnsettledDocuments()
        results: list[BatchResult] = []
        batch: list[Entry] = []
        batch_bytes = 0
        for entry in map(Entry, operations):
            if len(batch) == _MAX_OPERATION_COUNT or batch_bytes + len(entry.json) > self._size_limit.max_bytes:
                results += await self._send_batch(batch, unsettled)
                batch, batch_bytes = [], 0
            batch.append(entry)
            batch_bytes += len(entry.json)
        return results + await self._send_batch(batch, unsettled)

    async def _send_batch(self, batch: list[Entry], unsettled: UnsettledDocuments) -> list[BatchResult]:
        encoded = [entry for entry in batch if entry.result is None]
        # All operations of a workspace get the same condition, so that its refusal cannot reorder them.
        workspace_ids = {entry.workspace_id for entry in encoded if entry.effect is not Effect.WRITE}
        for entry in encoded:
            if entry.workspace_id in workspace_ids:
                entry.conditions = self._deleted_versions.get_conditions(entry.workspace_id)
        await self._send_with_retries(encoded, unsettled)
        return [cast(BatchResult, entry.result) for entry in batch]

    async def _send_with_retries(self, batch: list[Entry], unsettled: UnsettledDocuments) -> None:
        """`unsettled` describes the operations before `batch`, and on return those of `batch` too."""
        backoff = self._gateways.create_backoff()
        pending = [entry for entry in batch if not unsettled.refuse_if_unsafe(entry)]
        while pending:
            attempt = await self._send_once(pending, backoff)
            problem = attempt.problem
            # One operation can cause either refusal of a whole request.
            if problem and (problem["status"] == 413 or problem["code"] == "invalid_request") and len(pending) > 1:
                await self._send_with_retries(pending[: len(pending) // 2], unsettled)
                await self._send_with_retries(pending[len(pending) // 2 :], unsettled)
                break
            results = [problem] * len(pending) if problem else (attempt.value or {}).get("results", [])
            pending = record_results(pending, results)
            if self._correct_conditions(pending):
                continue
            if not pending or attempt.permanent or not await backoff.sleep_before_retry(attempt.retry_after):
                break
        for entry in batch:
            unsettled.add_if_unsettled(entry)

    async def _send_once(self, entries: list[Entry], backoff: Backoff) -> Attempt:
        body = b'{"operations":[%b]}' % b",".join(entry.encode_operation() for entry in entries)
        headers = {MAX_OVERWRITTEN_VERSION_HEADER: "0"} if any(entry.conditions for entry in entries) else {}
        start_time = time.monotonic()
        attempt = await self._gateways.send_once(
            ApiRequest("POST", "/v1/batch", classify_batch(entries), body, headers=headers), backoff
        )
        if attempt.problem is None:
            self._size_limit.record_success(len(body), time.monotonic() - start_time)
        elif attempt.timed_out:
            self._size_limit.record_timeout(len(body))
        elif attempt.problem["status"] == 413:
            self._size_limit.record_too_large(len(body))
        return attempt

    def _correct_conditions(self, entries: list[Entry]) -> bool:
        """Returns True if a condition changed. That of an entry with an unknown outcome never does."""
        corrected_versions: dict[str, Conditions] = {}
        for entry in entries:
            problem = find_problem(entry.result)
            if problem and entry.conditions is not None:
                corrected = self._deleted_versions.correct_conditions(entry.workspace_id, entry.conditions, problem)
                if corrected != entry.conditions:
                    corrected_versions[entry.workspace_id] = corrected
        for entry in entries:
            if entry.workspace_id in corrected_versions and not entry.may_have_applied:
                entry.conditions = corrected_versions[entry.workspace_id]
        return bool(corrected_versions)
