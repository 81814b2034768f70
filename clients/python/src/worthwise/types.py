"""Requests and responses, as dictionaries with the field names of the HTTP API. Responses can gain fields."""

from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Literal, NotRequired, Required, TypedDict, final

Scalar = str | int | float | Decimal | bool
AttributeValue = Scalar | list[str]
Store = Literal["log", "text", "metadata", "vector"]
Scope = Literal["read", "write", "admin"]


class WriteConditions(TypedDict, total=False):
    """Each of these makes a write safe to retry."""

    # The caller's own counter for the document.
    source_version: int
    # The write fails with 412 unless the document is live at this version.
    if_version: int


class PatchFields(WriteConditions, total=False):
    title: str
    readers: list[str]
    # Replaces all attributes. Members that are None are dropped.
    attributes: Mapping[str, AttributeValue | None]


class PutFields(PatchFields):
    text: str


class DocumentRecord(TypedDict, total=False):
    """All that an export holds of a document, or with `deleted` of a tombstone."""

    document_id: Required[str]
    text: str
    title: str
    readers: list[str]
    attributes: Mapping[str, AttributeValue | None]
    source_version: int
    deleted: bool
    field_sources: dict[str, str]


class WriteOperation(DocumentRecord, total=False):
    op: Required[Literal["put", "patch", "delete", "restrict", "restore"]]
    workspace_id: Required[str]
    if_version: int
    # The remaining fields are for a restore.
    overwrite: bool
    keep_changes: bool
    keep_attributes: bool
    if_unchanged_since: int


class WriteResult(TypedDict):
    version: int


class PutResult(WriteResult):
    chunk_count: int


@final
class Problem(TypedDict):
    status: int
    code: str
    detail: str
    retryable: bool
    deleted_version: NotRequired[int]
    live_version: NotRequired[int]
    committed_version: NotRequired[int]
    stored_version: NotRequired[int]
    stored_source_version: NotRequired[int]


@final
class Acknowledgement(TypedDict):
    status: Literal[200]
    version: int
    unchanged: NotRequired[bool]
    replaced: NotRequired[list[str]]


BatchResult = Acknowledgement | Problem


class DocumentEntry(TypedDict):
    document_id: str
    version: int
    source_version: int | None


class Chunk(TypedDict):
    chunk_index: int
    chunk_hash: str
    # An offset in the UTF-8 text, and not a string index.
    start_byte: int
    text: str


class Document(DocumentEntry):
    title: str
    text: str
    readers: list[str]
    attributes: dict[str, AttributeValue]
    chunks: list[Chunk]


class Freshness(TypedDict):
    committed_version: int
    searchable_version: int
    lag_ms: int
    lag_is_lower_bound: bool
    rejected_chunk_count: int


class RejectedDocument(TypedDict):
    document_id: str
    chunk_count: int


class Workspace(TypedDict):
    document_count: int
    chunk_count: int
    freshness: Freshness
    rejected_documents: list[RejectedDocument]


class WorkspaceEntry(TypedDict):
    workspace_id: str
    state: Literal["live", "deleted", "restoring"]
    document_count: int
    chunk_count: int
    deleted_version: NotRequired[int]


Condition = Scalar | Sequence[Scalar] | Mapping[str, Scalar]
# The keys are attribute names, "$and" and "$or" with a sequence of filters, and "$not" with one.
Filter = Mapping[str, "Condition | Filter | Sequence[Filter]"]


class SearchRequest(TypedDict, total=False):
    query: str
    vector: list[float]
    mode: Literal["vector", "keyword", "hybrid"]
    phrases: list[str]
    top_k: int
    max_hits_per_document: int
    embedder: str
    principals: list[str]
    filter: Filter
    document_ids: list[str]
    context_chunks: int
    explain_document_id: str
    min_version: int
    exact: bool
    timeout_ms: int


class Context(TypedDict):
    """The text around a hit, at the hit's version."""

    start_byte: int
    text: str


class Explanation(TypedDict, total=False):
    reason: Required[Literal["absent", "readers", "filter", "pending", "rejected", "partial", "outranked", "returned"]]
    detail: Required[str]
    version: int
    # The deletion of the document or of its workspace.
    deleted_version: int
    chunk_count: int
    # These two are absent unless the vector store has answered for the version.
    pending_chunk_count: int
    rejected_chunk_count: int


class Hit(Chunk):
    document_id: str
    version: int
    title: str
    attributes: dict[str, AttributeValue]
    score: float
    context: NotRequired[Context]


class SearchResponse(TypedDict):
    hits: list[Hit]
    freshness: Freshness
    partial: bool
    embedder: str | None
    explanation: NotRequired[Explanation]
    # The headers X-Request-Id and Server-Timing, with the milliseconds of each phase. A proxy can remove them.
    request_id: NotRequired[str]
    server_timing: NotRequired[dict[str, float]]


class NodeStatus(TypedDict):
    name: str
    roles: list[Store | Literal["gateway"]]
    state: str
    version: str | None
    max_cluster_version: int | None
    quarantined_replicas: list[str]


class ReplicaStatus(TypedDict):
    node: str
    state: str
    applied_version: int


class ShardStatus(TypedDict):
    store: Store
    shard_id: str
    epoch: int
    leader: str | None
    embedder: str | None
    replicas: list[ReplicaStatus]


class FailureDomainStatus(TypedDict):
    name: str
    survives_loss: bool
    detail: str | None


class ClusterProblem(TypedDict):
    kind: str
    severity: Literal["warning", "critical"]
    count: int
    summary: str
    detail: str


class ClusterStatus(TypedDict):
    # Empty in a healthy cluster. A gateway of release 0.2.0 omits it.
    problems: NotRequired[list[ClusterProblem]]
    cluster_version: int | None
    nodes: list[NodeStatus]
    shards: list[ShardStatus]
    failure_domains: list[FailureDomainStatus]


class VerificationResult(TypedDict):
    checked_document_count: int
    missing_count: int
    orphaned_count: int
    mismatched_count: int
    pending_chunk_count: int
    rejected_chunk_count: int


class Operation(TypedDict):
    state: Literal["running", "succeeded", "failed"]
    detail: str
    progress: float
    remaining_seconds: int | None
    result: NotRequired[VerificationResult | None]


class KeyRequest(TypedDict):
    name: str
    scopes: list[Scope]
    workspace_ids: NotRequired[list[str]]


class ApiKey(TypedDict):
    key_id: str
    name: str
    scopes: list[Scope]
    # None if the key is valid for all workspaces.
    workspace_ids: list[str] | None
    revoked: bool


class NewApiKey(ApiKey):
    key: str


class BackupStatus(TypedDict):
    """Times are in ISO 8601, and None without a restore point."""

    state: Literal["disabled", "starting", "running", "failing", "foreign"]
    url: str | None
    detail: str
    oldest_time: str | None
    newest_time: str | None
    lag_ms: int
    vector_lag_ms: int
    size_bytes: int


# Without workspace_id it restores the whole cluster. Two of its field names are keywords of Python.
RestoreRequest = TypedDict(
    "RestoreRequest",
    {
        "from": str,
        "at": str,
        "take_over": bool,
        "skip_vectors": bool,
        "workspace_id": str,
        "as": str,
        "overwrite": bool,
        "cancel": bool,
    },
    total=False,
)


UsageMeasure = Literal["chunks", "searches", "writes", "cpu", "refusals"]


class WorkspaceValue(TypedDict):
    workspace_id: str
    value: float


class TopWorkspaces(TypedDict):
    workspaces: list[WorkspaceValue]
    # True if a node did not report its part of the rates.
    partial: bool


class WorkspaceLimits(TypedDict, total=False):
    """A response has every field, and None for an unlimited one."""

    searches_per_second: int | None
    writes_per_second: int | None
    max_chunks: int | None
