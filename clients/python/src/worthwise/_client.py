"""The asynchronous client, which has all the logic. The synchronous one runs it on a thread."""

import os
import re
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from typing import Any, Self, Unpack, cast
from urllib.parse import urlencode

from worthwise._admin import AsyncAdminClient
from worthwise._batch import BatchWriter
from worthwise._deleted_versions import MAX_OVERWRITTEN_VERSION_HEADER, DeletedVersions
from worthwise._gateways import ApiRequest, GatewayPool, encode_id
from worthwise._json import encode_json
from worthwise._problems import Effect, WorthwiseError, classify_write
from worthwise.types import (
    BatchResult,
    Document,
    DocumentEntry,
    DocumentRecord,
    Filter,
    PatchFields,
    Problem,
    PutFields,
    PutResult,
    SearchRequest,
    SearchResponse,
    Workspace,
    WorkspaceEntry,
    WriteConditions,
    WriteOperation,
    WriteResult,
)


class AsyncWorthwiseClient:
    """A client of the HTTP API for one asyncio event loop. A failed request raises WorthwiseError.

    A write is resent only if it certainly had no effect, or if `source_version` or `if_version` makes that harmless.
    `request_timeout` limits one attempt, and no retry begins after `retry_timeout`. Both are in seconds.
    """

    def __init__(
        self,
        gateways: Sequence[str],
        api_key: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        request_timeout: float = 30,
        retry_timeout: float = 30,
    ) -> None:
        self._gateways = GatewayPool(gateways, api_key, ca_file, request_timeout, retry_timeout)
        self._deleted_versions = DeletedVersions()
        self._batch_writer = BatchWriter(self._gateways, self._deleted_versions, request_timeout)
        self.admin = AsyncAdminClient(self._gateways)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._gateways.close()

    async def put_document(self, workspace_id: str, document_id: str, **fields: Unpack[PutFields]) -> PutResult:
        return cast(PutResult, await self._write_document("PUT", workspace_id, document_id, fields))

    async def patch_document(self, workspace_id: str, document_id: str, **fields: Unpack[PatchFields]) -> WriteResult:
        return await self._write_document("PATCH", workspace_id, document_id, fields)

    async def delete_document(
        self, workspace_id: str, document_id: str, **conditions: Unpack[WriteConditions]
    ) -> WriteResult:
        return await self._write_document("DELETE", workspace_id, document_id, conditions)

    async def write_batch(self, operations: Iterable[WriteOperation]) -> list[BatchResult]:
        """Returns one result for each of any number of operations. Failures are results, so check each `status`."""
        return await self._batch_writer.write_operations(operations)

    async def get_document(self, workspace_id: str, document_id: str) -> Document | None:
        """Returns None if the document is absent. Raises status 410 in a deleted workspace."""
        return cast(Document | None, await self._read_if_present(_format_document_path(workspace_id, document_id)))

    def list_documents(
        self, workspace_id: str, *, filter: Filter | None = None, page_size: int = 1000
    ) -> AsyncIterator[DocumentEntry]:
        """Yields every live document, or those that pass `filter`, whatever their readers."""
        path = f"{_format_workspace_path(workspace_id)}/{'documents' if filter is None else 'list'}"
        return self._list_entries(path, "documents", page_size, filter)

    def list_records(self, workspace_id: str, *, page_size: int = 1000) -> AsyncIterator[DocumentRecord]:
        """Yields every whole document and tombstone. A `restore` operation of `write_batch` takes them."""
        return self._list_entries(f"{_format_workspace_path(workspace_id)}/records", "records", page_size)

    def list_workspaces(self, *, page_size: int = 1000) -> AsyncIterator[WorkspaceEntry]:
        """Yields every workspace of the key, deleted ones too."""
        return self._list_entries("/v1/workspaces", "workspaces", page_size)

    async def get_workspace(self, workspace_id: str) -> Workspace | None:
        """Returns None if the workspace was never written. Raises status 410 if it is deleted."""
        return cast(Workspace | None, await self._read_if_present(_format_workspace_path(workspace_id)))

    async def create_workspace(self, workspace_id: str, *, deleted_version: int | None = None) -> WriteResult:
        """Creates the workspace, or reopens, empty, the one that was deleted at `deleted_version`."""
        path = _format_workspace_path(workspace_id)
        request = ApiRequest("PUT", path, Effect.IDEMPOTENT_WRITE, if_version=deleted_version)
        return cast(WriteResult, await self._gateways.send_request(request))

    async def delete_workspace(self, workspace_id: str) -> WriteResult:
        """It is not resent after an unknown outcome, because another client may have reopened the workspace."""
        request = ApiRequest("DELETE", _format_workspace_path(workspace_id), Effect.WRITE)
        return cast(WriteResult, await self._gateways.send_request(request))

    async def search_workspace(
        self,
        workspace_id: str,
        *,
        request_id: str | None = None,
        traceparent: str | None = None,
        **fields: Unpack[SearchRequest],
    ) -> SearchResponse:
        """The gateway logs `request_id` and `traceparent` with a slow search, and passes them to the embedder."""
        trace = {"X-Request-Id": request_id, "traceparent": traceparent}
        headers = {name: _require_header_value(name, value) for name, value in trace.items() if value is not None}
        path = f"{_format_workspace_path(workspace_id)}/search"
        server_wait = (fields.get("timeout_ms") or 0) / 1000
        request = ApiRequest("POST", path, Effect.READ, encode_json(fields), server_wait=server_wait, headers=headers)
        attempt = await self._gateways.send_until_success(request)
        response = cast(SearchResponse, attempt.value)
        if "X-Request-Id" in attempt.headers:
            response["request_id"] = attempt.headers["X-Request-Id"]
        if phases := re.findall(r"(\w+);dur=(\d+(?:\.\d+)?)", attempt.headers.get("Server-Timing", "")):
            response["server_timing"] = {name: float(milliseconds) for name, milliseconds in phases}
        return response

    async def _write_document(
        self, method: str, workspace_id: str, document_id: str, fields: Mapping[str, Any]
    ) -> WriteResult:
        path = _format_document_path(workspace_id, document_id)
        effect = classify_write(fields)
        content = {name: value for name, value in fields.items() if name != "if_version"}
        body, parameters = (None, content) if method == "DELETE" else (encode_json(content), {})
        conditions = self._deleted_versions.get_conditions(workspace_id)
        headers = {}
        while True:
            if effect is Effect.IDEMPOTENT_WRITE:
                parameters["if_deleted_version"] = conditions.deleted_version
                headers[MAX_OVERWRITTEN_VERSION_HEADER] = str(conditions.max_overwritten_version)
            target = f"{path}?{urlencode(parameters)}" if parameters else path
            try:
                request = ApiRequest(method, target, effect, body, fields.get("if_version"), headers=headers)
                return cast(WriteResult, await self._gateways.send_request(request))
            except WorthwiseError as error:
                sent = conditions
                conditions = self._deleted_versions.correct_conditions(workspace_id, sent, error.problem)
                if conditions == sent:
                    raise

    async def _list_entries(
        self, path: str, field_name: str, page_size: int, conditions: Filter | None = None
    ) -> AsyncIterator[Any]:
        parameters: dict[str, object] = {"limit": page_size}
        first_deleted_version = None
        while True:
            if conditions is None:
                request = ApiRequest("GET", f"{path}?{urlencode(parameters)}", Effect.READ, keep_notation=True)
            else:
                request = ApiRequest("POST", path, Effect.READ, encode_json(parameters | {"filter": conditions}))
            listing = await self._gateways.send_request(request)
            deleted_version = listing.get("deleted_version", 0)
            if first_deleted_version not in (None, deleted_version):
                detail = "the workspace was deleted and reopened during the listing; discard its entries and repeat it"
                problem = Problem(status=412, code="workspace_reopened", detail=detail, retryable=False)
                problem["deleted_version"] = deleted_version
                raise WorthwiseError(problem)
            first_deleted_version = deleted_version
            for entry in listing[field_name]:
                yield entry
            if listing["next_cursor"] is None:
                return
            parameters["cursor"] = listing["next_cursor"]

    async def _read_if_present(self, path: str) -> Any:
        try:
            return await self._gateways.send_request(ApiRequest("GET", path, Effect.READ))
        except WorthwiseError as error:
            if error.code == "not_found":
                return None
            raise


def _require_header_value(name: str, value: str) -> str:
    """httpx reports an invalid header as a failure of the connection, which would be retried."""
    if not re.fullmatch(r"[!-~]{1,200}", value):
        raise ValueError(f"invalid {name} {value!r}: expected 1 to 200 visible ASCII characters")
    return value


def _format_workspace_path(workspace_id: str) -> str:
    return f"/v1/workspaces/{encode_id(workspace_id)}"


def _format_document_path(workspace_id: str, document_id: str) -> str:
    return f"{_format_workspace_path(workspace_id)}/documents/{encode_id(document_id)}"
