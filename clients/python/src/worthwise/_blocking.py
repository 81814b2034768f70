"""The synchronous client. It runs the asynchronous one on an event loop in a thread of its own."""

import asyncio
import functools
import importlib.util
import os
import sys
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar

from worthwise._admin import AsyncAdminClient
from worthwise._client import AsyncWorthwiseClient
from worthwise.types import BatchResult, WriteOperation

Target = TypeVar("Target")
Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

# httpcore tries to import this optional module in every request. A fork during such an attempt would copy the module's
# import lock in its locked state. With None in sys.modules, the import fails without that lock.
if "sniffio" not in sys.modules and importlib.util.find_spec("sniffio") is None:
    sys.modules["sniffio"] = None  # type: ignore[assignment]


class _LoopThread:
    """An event loop, and the client that belongs to it."""

    def __init__(self, client: AsyncWorthwiseClient) -> None:
        self.client = client
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="worthwise-client", daemon=True)
        self._thread.start()

    def wait_for_result(self, start_call: Callable[[], Awaitable[Result]]) -> Result:
        async def run_call() -> Result:
            return await start_call()

        if self._loop.is_closed():
            raise RuntimeError("the client is closed")
        future = asyncio.run_coroutine_threadsafe(run_call(), self._loop)
        try:
            return future.result()
        finally:
            # After KeyboardInterrupt, no retry may follow in the background.
            future.cancel()

    def close(self) -> None:
        if not self._loop.is_closed():
            self.wait_for_result(self._end_calls)
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _end_calls(self) -> None:
        calls = asyncio.all_tasks() - {asyncio.current_task()}
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
        await self.client.close()


class _BlockingFacade(Generic[Target]):
    def __init__(
        self, get_thread: Callable[[], _LoopThread], select_target: Callable[[AsyncWorthwiseClient], Target]
    ) -> None:
        self._get_thread = get_thread
        self._select_target = select_target


def _wrap_call(
    method: Callable[Concatenate[Target, Parameters], Awaitable[Result]],
) -> Callable[Concatenate[_BlockingFacade[Target], Parameters], Result]:
    @functools.wraps(method)
    def call_method(self: _BlockingFacade[Target], /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        thread = self._get_thread()
        return thread.wait_for_result(lambda: method(self._select_target(thread.client), *args, **kwargs))

    return call_method


def _wrap_listing(
    method: Callable[Concatenate[Target, Parameters], AsyncIterator[Result]],
) -> Callable[Concatenate[_BlockingFacade[Target], Parameters], Iterator[Result]]:
    @functools.wraps(method)
    def list_entries(
        self: _BlockingFacade[Target], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Iterator[Result]:
        thread = self._get_thread()
        entries: Any = method(self._select_target(thread.client), *args, **kwargs)
        while (entry := thread.wait_for_result(lambda: anext(entries, None))) is not None:
            yield entry

    return list_entries


class AdminClient(_BlockingFacade[AsyncAdminClient]):
    """The blocking form of AsyncAdminClient."""

    get_cluster_status = _wrap_call(AsyncAdminClient.get_cluster_status)
    start_split = _wrap_call(AsyncAdminClient.start_split)
    start_verification = _wrap_call(AsyncAdminClient.start_verification)
    start_compaction = _wrap_call(AsyncAdminClient.start_compaction)
    finalize_upgrade = _wrap_call(AsyncAdminClient.finalize_upgrade)
    start_drain = _wrap_call(AsyncAdminClient.start_drain)
    start_reembedding = _wrap_call(AsyncAdminClient.start_reembedding)
    cancel_reembedding = _wrap_call(AsyncAdminClient.cancel_reembedding)
    get_backup_status = _wrap_call(AsyncAdminClient.get_backup_status)
    start_backup_flush = _wrap_call(AsyncAdminClient.start_backup_flush)
    start_backup_verification = _wrap_call(AsyncAdminClient.start_backup_verification)
    start_restore = _wrap_call(AsyncAdminClient.start_restore)
    get_operation = _wrap_call(AsyncAdminClient.get_operation)
    wait_for_operation = _wrap_call(AsyncAdminClient.wait_for_operation)
    create_key = _wrap_call(AsyncAdminClient.create_key)
    list_keys = _wrap_call(AsyncAdminClient.list_keys)
    revoke_key = _wrap_call(AsyncAdminClient.revoke_key)
    list_top_workspaces = _wrap_call(AsyncAdminClient.list_top_workspaces)
    get_limits = _wrap_call(AsyncAdminClient.get_limits)
    put_limits = _wrap_call(AsyncAdminClient.put_limits)


class WorthwiseClient(_BlockingFacade[AsyncWorthwiseClient]):
    """The blocking form of AsyncWorthwiseClient. It is thread-safe, and a forked process gets its own connections."""

    def __init__(
        self,
        gateways: Sequence[str],
        api_key: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        request_timeout: float = 30,
        retry_timeout: float = 30,
    ) -> None:
        super().__init__(self._find_or_start_thread, lambda client: client)
        self._create_client = functools.partial(
            AsyncWorthwiseClient,
            gateways,
            api_key,
            ca_file=ca_file,
            request_timeout=request_timeout,
            retry_timeout=retry_timeout,
        )
        self._threads_by_process_id: dict[int, _LoopThread] = {}
        self._find_or_start_thread()
        self.admin = AdminClient(self._find_or_start_thread, lambda client: client.admin)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._find_or_start_thread().close()

    def _find_or_start_thread(self) -> _LoopThread:
        """It takes no lock, because a fork can copy one in its locked state."""
        process_id = os.getpid()
        if process_id not in self._threads_by_process_id:
            thread = _LoopThread(self._create_client())
            if self._threads_by_process_id.setdefault(process_id, thread) is not thread:
                thread.close()
        return self._threads_by_process_id[process_id]

    put_document = _wrap_call(AsyncWorthwiseClient.put_document)
    patch_document = _wrap_call(AsyncWorthwiseClient.patch_document)
    delete_document = _wrap_call(AsyncWorthwiseClient.delete_document)
    get_document = _wrap_call(AsyncWorthwiseClient.get_document)
    list_documents = _wrap_listing(AsyncWorthwiseClient.list_documents)
    list_records = _wrap_listing(AsyncWorthwiseClient.list_records)
    list_workspaces = _wrap_listing(AsyncWorthwiseClient.list_workspaces)
    get_workspace = _wrap_call(AsyncWorthwiseClient.get_workspace)
    create_workspace = _wrap_call(AsyncWorthwiseClient.create_workspace)
    delete_workspace = _wrap_call(AsyncWorthwiseClient.delete_workspace)
    search_workspace = _wrap_call(AsyncWorthwiseClient.search_workspace)

    def write_batch(self, operations: Iterable[WriteOperation]) -> list[BatchResult]:
        """Returns one result for each operation. `operations` is iterated on the calling thread."""
        thread = self._get_thread()
        operation_list = list(operations)
        return thread.wait_for_result(lambda: thread.client.write_batch(operation_list))
