"""The requests that need the admin scope."""

import asyncio
import time
from collections.abc import Mapping
from typing import Any, Unpack, cast

from worthwise._gateways import ApiRequest, GatewayPool, encode_id
from worthwise._json import encode_json
from worthwise._problems import Effect
from worthwise.types import (
    ApiKey,
    BackupStatus,
    ClusterStatus,
    KeyRequest,
    NewApiKey,
    Operation,
    RestoreRequest,
    Store,
    TopWorkspaces,
    UsageMeasure,
    WorkspaceLimits,
)

_POLL_INTERVAL = 0.2


class AsyncAdminClient:
    """An omitted `workspace_id` selects the whole cluster. Each start method returns an operation ID."""

    def __init__(self, gateways: GatewayPool) -> None:
        self._gateways = gateways

    async def get_cluster_status(self, workspace_id: str | None = None) -> ClusterStatus:
        query = "" if workspace_id is None else f"?workspace_id={encode_id(workspace_id)}"
        return cast(ClusterStatus, await self._send_request("GET", f"cluster{query}", Effect.READ))

    async def start_split(self, store: Store, workspace_id: str) -> str:
        return await self._start_operation("splits", Effect.WRITE, {"store": store, "workspace_id": workspace_id})

    async def start_verification(self, workspace_id: str | None = None) -> str:
        return await self._start_operation("verifications", Effect.IDEMPOTENT_WRITE, {"workspace_id": workspace_id})

    async def start_compaction(self, workspace_id: str | None = None) -> str:
        return await self._start_operation("compactions", Effect.IDEMPOTENT_WRITE, {"workspace_id": workspace_id})

    async def start_drain(self, node_name: str) -> str:
        return await self._start_operation("drains", Effect.WRITE, {"node": node_name})

    async def start_reembedding(self, embedder: str, max_chunks_per_second: int | None = None) -> str:
        """Changes the cluster's model. Repeating the running request changes its rate limit, which None removes."""
        fields = {"embedder": embedder, "max_chunks_per_second": max_chunks_per_second}
        return await self._start_operation("reembeddings", Effect.WRITE, fields)

    async def cancel_reembedding(self, max_chunks_per_second: int | None = None) -> str:
        """Starts the operation that returns the partitions of the running reembedding to the previous embedder."""
        fields = {"cancel": True, "max_chunks_per_second": max_chunks_per_second}
        return await self._start_operation("reembeddings", Effect.WRITE, fields)

    async def finalize_upgrade(self) -> int:
        """Raises the cluster version to the newest that the nodes support, and returns it once each uses it."""
        response = await self._send_request("POST", "upgrade/finalizations", Effect.IDEMPOTENT_WRITE, {})
        return cast(int, response["cluster_version"])

    async def get_backup_status(self) -> BackupStatus:
        return cast(BackupStatus, await self._send_request("GET", "backup", Effect.READ))

    async def start_backup_flush(self) -> str:
        return await self._start_operation("backup/flushes", Effect.IDEMPOTENT_WRITE, {})

    async def start_backup_verification(self, url: str | None = None) -> str:
        """An omitted `url` selects the cluster's own backup."""
        return await self._start_operation("backup/verifications", Effect.IDEMPOTENT_WRITE, {"from": url})

    async def start_restore(self, request: RestoreRequest) -> str:
        """Starts a restore, or continues one that was interrupted."""
        effect = Effect.WRITE if "workspace_id" in request else Effect.IDEMPOTENT_WRITE
        # A workspace_id of None is sent, and refused, because omitting it would restore the whole cluster.
        return cast(str, (await self._send_request("POST", "restores", effect, request))["operation_id"])

    async def get_operation(self, operation_id: str) -> Operation:
        return cast(Operation, await self._send_request("GET", f"operations/{encode_id(operation_id)}", Effect.READ))

    async def wait_for_operation(self, operation_id: str, max_wait: float) -> Operation:
        """Returns the operation once it has ended, or still running after `max_wait` seconds."""
        deadline = time.monotonic() + max_wait
        while True:
            operation = await self.get_operation(operation_id)
            if operation["state"] != "running" or time.monotonic() > deadline:
                return operation
            await asyncio.sleep(_POLL_INTERVAL)

    async def create_key(self, **fields: Unpack[KeyRequest]) -> NewApiKey:
        """The result's `key` cannot be read again."""
        return cast(NewApiKey, await self._send_request("POST", "keys", Effect.WRITE, fields))

    async def list_keys(self) -> list[ApiKey]:
        return cast(list[ApiKey], (await self._send_request("GET", "keys", Effect.READ))["keys"])

    async def revoke_key(self, key_id: str) -> None:
        await self._send_request("DELETE", f"keys/{encode_id(key_id)}", Effect.IDEMPOTENT_WRITE)

    async def list_top_workspaces(self, by: UsageMeasure, limit: int = 10) -> TopWorkspaces:
        path = f"top-workspaces?by={encode_id(by)}&limit={limit:d}"
        return cast(TopWorkspaces, await self._send_request("GET", path, Effect.READ))

    async def get_limits(self, workspace_id: str) -> WorkspaceLimits:
        path = f"workspaces/{encode_id(workspace_id)}/limits"
        return cast(WorkspaceLimits, await self._send_request("GET", path, Effect.READ))

    async def put_limits(self, workspace_id: str, **limits: Unpack[WorkspaceLimits]) -> WorkspaceLimits:
        """Replaces all limits of the workspace. One that is omitted or None gets the cluster's default."""
        path = f"workspaces/{encode_id(workspace_id)}/limits"
        return cast(WorkspaceLimits, await self._send_request("PUT", path, Effect.WRITE, limits))

    async def _start_operation(self, collection: str, effect: Effect, fields: Mapping[str, object]) -> str:
        body = {name: value for name, value in fields.items() if value is not None}
        return cast(str, (await self._send_request("POST", collection, effect, body))["operation_id"])

    async def _send_request(self, method: str, path: str, effect: Effect, body: object = None) -> Any:
        encoded_body = None if body is None else encode_json(body)
        return await self._gateways.send_request(ApiRequest(method, f"/v1/admin/{path}", effect, encoded_body))
