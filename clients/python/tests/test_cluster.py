"""Both clients against the running cluster that WORTHWISE_URL, WORTHWISE_API_KEY and WORTHWISE_CA_FILE name."""

import asyncio
import os
import uuid
from decimal import Decimal

import pytest

from worthwise import AsyncWorthwiseClient, WorthwiseClient, WorthwiseError

pytestmark = pytest.mark.skipif("WORTHWISE_URL" not in os.environ, reason="WORTHWISE_URL names no cluster")


def connect_client(client_class, api_key=None):
    return client_class(
        os.environ["WORTHWISE_URL"].split(","),
        api_key or os.environ["WORTHWISE_API_KEY"],
        ca_file=os.environ.get("WORTHWISE_CA_FILE"),
    )


def test_life_cycle_of_a_page():
    workspace_id, document_id = str(uuid.uuid4()), "plans/é 1?.md"
    price = Decimal("0.12345678901234567890123")
    with connect_client(WorthwiseClient) as client:

        def find_ids(version, **fields):
            response = client.search_workspace(
                workspace_id, query="launch", mode="hybrid", min_version=version, timeout_ms=30_000, **fields
            )
            return [hit["document_id"] for hit in response["hits"]]

        version = client.put_document(
            workspace_id, document_id, text="We launch in March.", attributes={"price": price}, source_version=1
        )["version"]
        assert find_ids(version, filter={"price": [price]}) == [document_id]
        assert client.get_document(workspace_id, document_id)["attributes"] == {"price": price}
        version = client.patch_document(workspace_id, document_id, readers=["user:ann"], if_version=version)["version"]
        assert (find_ids(version), find_ids(version, principals=["user:ann"])) == ([], [document_id])
        client.delete_document(workspace_id, document_id, source_version=2)
        assert client.get_document(workspace_id, document_id) is None

        client.create_workspace(workspace_id, deleted_version=client.delete_workspace(workspace_id)["version"])
        client.put_document(workspace_id, document_id, text="Again", source_version=1)
        assert client.get_workspace(workspace_id)["document_count"] == 1


def test_asynchronous_batch_and_listing():
    workspace_id, document_ids = str(uuid.uuid4()), {f"page {index}" for index in range(1200)}

    async def write_and_list():
        async with connect_client(AsyncWorthwiseClient) as client:
            results = await client.write_batch(
                {"op": "put", "workspace_id": workspace_id, "document_id": name, "text": name, "source_version": 1}
                for name in document_ids
            )
            assert {result["status"] for result in results} == {200}
            return {entry["document_id"] async for entry in client.list_documents(workspace_id, page_size=500)}

    assert asyncio.run(write_and_list()) == document_ids


def test_limits_and_top_workspaces():
    workspace_id = str(uuid.uuid4())
    with connect_client(WorthwiseClient) as client:
        client.admin.put_limits(workspace_id, max_chunks=0)
        assert client.admin.get_limits(workspace_id)["max_chunks"] == 0
        with pytest.raises(WorthwiseError, match="403 quota_exceeded"):
            client.put_document(workspace_id, "page", text="text")
        top = client.admin.list_top_workspaces("refusals", 1000)
        assert workspace_id in [entry["workspace_id"] for entry in top["workspaces"]]


def test_filter_context_and_diagnosis():
    workspace_id, text = str(uuid.uuid4()), "alpha " * 130 + "\n\n" + "omega " * 129 + "omega"
    in_tree = {"$or": [{"path": {"prefix": "/eng/"}}, {"$not": {"path": {"exists": True}}}]}
    with connect_client(WorthwiseClient) as client:
        for name, path in [("a", "/eng/a"), ("b", "/hr/b"), ("c", None)]:
            version = client.put_document(workspace_id, name, text=text, attributes={"path": path})["version"]
        listed = client.list_documents(workspace_id, filter=in_tree, page_size=1)
        assert sorted(entry["document_id"] for entry in listed) == ["a", "c"]

        response = client.search_workspace(
            workspace_id,
            query="omega",
            top_k=1,
            filter=in_tree,
            document_ids=["a", "b"],
            context_chunks=1,
            explain_document_id="b",
            min_version=version,
            timeout_ms=30_000,
            request_id="r-1",
        )
        assert [(hit["document_id"], hit["context"]["text"]) for hit in response["hits"]] == [("a", text)]
        assert (response["explanation"]["reason"], response["request_id"]) == ("filter", "r-1")
        assert list(response["server_timing"]) == ["queue", "embed", "scan", "check", "join"]
        with pytest.raises(WorthwiseError) as failure:
            client.search_workspace(workspace_id, query="omega", context_chunks=6, request_id="r-2")
        assert failure.value.request_id == "r-2"
        with pytest.raises(ValueError, match="X-Request-Id"):
            client.search_workspace(workspace_id, query="omega", request_id="two\nlines")


def test_administration():
    workspace_id = str(uuid.uuid4())
    with connect_client(WorthwiseClient) as client:
        client.put_document(workspace_id, "page", text="text", source_version=1)
        operation = client.admin.wait_for_operation(client.admin.start_verification(workspace_id), 120)
        assert operation["result"]["checked_document_count"] > 0
        assert {shard["store"] for shard in client.admin.get_cluster_status(workspace_id)["shards"]} > {"log", "text"}

        operation = client.admin.wait_for_operation(client.admin.start_reembedding("default", 100), 120)
        assert operation["detail"].startswith("every partition has embedder default")
        with pytest.raises(WorthwiseError, match="no reembedding is running"):
            client.admin.cancel_reembedding()
        assert client.search_workspace(workspace_id, query="text", embedder="default")["embedder"] == "default"

        key = client.admin.create_key(name="reader", scopes=["read"], workspace_ids=[workspace_id])
        with connect_client(WorthwiseClient, key["key"]) as reader:
            assert [entry["workspace_id"] for entry in reader.list_workspaces()] == [workspace_id]
            client.admin.revoke_key(key["key_id"])
            with pytest.raises(WorthwiseError, match="401 unauthorized"):
                reader.get_workspace(workspace_id)


@pytest.mark.skipif("WORTHWISE_CA_FILE" not in os.environ, reason="the cluster has no private authority")
def test_untrusted_certificate_is_not_retried():
    with (
        WorthwiseClient(os.environ["WORTHWISE_URL"].split(","), "key", retry_timeout=3600) as client,
        pytest.raises(WorthwiseError, match="CERTIFICATE_VERIFY_FAILED"),
    ):
        client.get_workspace("w")
