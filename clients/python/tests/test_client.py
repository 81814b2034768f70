"""What the shared cases cannot express: time, connections, processes and Python's types."""

import asyncio
import inspect
import multiprocessing
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

from worthwise import AdminClient, AsyncAdminClient, AsyncWorthwiseClient, WorthwiseClient, WorthwiseError

ACK = {"status": 200, "body": {"version": 7}}
PUT = {"op": "put", "workspace_id": "w", "document_id": "d", "text": "x"}


def create_batch_ack(result_count):
    return {"status": 200, "body": {"results": [{"status": 200, "version": 1}] * result_count}}


@pytest.mark.parametrize(
    ("blocking", "source"), [(WorthwiseClient, AsyncWorthwiseClient), (AdminClient, AsyncAdminClient)]
)
def test_blocking_client_has_every_method(blocking, source):
    def list_names(client_class):
        return [name for name, _ in inspect.getmembers(client_class) if not name.startswith("_")]

    assert list_names(blocking) == list_names(source)


def test_waits_for_retry_after(start_gateway, create_client, monkeypatch):
    delays, real_sleep = [], asyncio.sleep
    monkeypatch.setattr(asyncio, "sleep", lambda delay: real_sleep(delays.append(delay) or 0))
    refusal = {"status": 429, "body": {}, "headers": {"Retry-After": "3"}}

    assert create_client(start_gateway(refusal, ACK).url).delete_document("w", "d") == {"version": 7}
    assert 3 < max(delays) <= 3.05


def test_skips_gateways_before_the_request_is_sent(start_gateway, create_client):
    # A bound socket that does not listen refuses connections, and a plain server fails the TLS handshake.
    with socket.socket() as stopped:
        stopped.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{stopped.getsockname()[1]}", start_gateway().url.replace("http", "https")]
        client = create_client(*urls, start_gateway(ACK).url, retry_timeout=0)

        assert client.delete_document("w", "d") == {"version": 7}


def test_fails_over_from_a_response_that_never_ends(start_gateway, create_client):
    client = create_client(start_gateway("drip").url, start_gateway(ACK).url, request_timeout=2)

    assert client.delete_document("w", "d", source_version=1) == {"version": 7}


def test_begins_no_retry_after_the_retry_timeout(start_gateway, create_client):
    gateway = start_gateway("disconnect", ACK)

    with pytest.raises(WorthwiseError, match="503 unavailable"):
        create_client(gateway.url, retry_timeout=0).get_workspace("w")
    assert len(gateway.requests) == 1


def test_sends_smaller_requests_after_a_timeout(start_gateway, create_client):
    client = create_client(start_gateway("drip", create_batch_ack(1), create_batch_ack(1)).url, request_timeout=2)
    operations = [PUT | {"text": "x" * 300_000}] * 2

    assert [result["status"] for result in client.write_batch(operations)] == [504, 504]
    assert [result["status"] for result in client.write_batch(operations)] == [200, 200]


def test_divides_a_batch_by_count(start_gateway, create_client):
    client = create_client(start_gateway(create_batch_ack(1000), create_batch_ack(1)).url)

    assert [result["status"] for result in client.write_batch([PUT] * 1001)] == [200] * 1001


@pytest.mark.parametrize("value", [float("nan"), Decimal("Infinity"), "\ud800", object()])
def test_operation_without_a_json_form_fails_alone(start_gateway, create_client, value):
    client = create_client(start_gateway(create_batch_ack(2)).url)

    results = client.write_batch([PUT, PUT | {"attributes": {"a": value}}, PUT])

    assert [result["status"] for result in results] == [200, 400, 200]


@pytest.mark.parametrize("document_id", ["", ".", ".."])
def test_refuses_an_id_that_would_address_the_workspace(start_gateway, create_client, document_id):
    gateway = start_gateway(ACK)

    with pytest.raises(ValueError, match="invalid ID"):
        create_client(gateway.url).delete_document("w", document_id)
    assert gateway.requests == []


def test_names_a_path_that_a_proxy_could_resolve(start_gateway, create_client):
    gateway = start_gateway(ACK)

    create_client(gateway.url).delete_document("w", "x/../keep", source_version=1)

    assert gateway.requests[0].sent_path == "/v1/workspaces/w/documents/x%2F..%2Fkeep"


def test_numbers_are_never_rounded(start_gateway):
    attributes = b'{"id":12345678901234567890,"size":1e5,"long":0.12345678901234567890123,"half":0.5,"zero":-0}'
    record = b'{"document_id":"d","attributes":%b}' % attributes
    listing = {"status": 200, "body": b'{"records":[%b],"next_cursor":null}' % record}
    gateway = start_gateway(listing, create_batch_ack(1), {"status": 200, "body": record})

    with WorthwiseClient([gateway.url], "key") as client:
        client.write_batch({"op": "restore", "workspace_id": "w", **entry} for entry in client.list_records("w"))
        values = client.get_document("w", "d")["attributes"]

    assert attributes in gateway.requests[1].body
    assert (type(values["size"]), values["long"]) == (float, Decimal("0.12345678901234567890123"))


def test_listing_fails_after_a_reopening(start_gateway):
    gateway = start_gateway(
        {"status": 200, "body": {"records": [{"document_id": "a"}], "next_cursor": "a"}},
        {"status": 200, "body": {"records": [{"document_id": "b"}], "next_cursor": None, "deleted_version": 5}},
    )
    with WorthwiseClient([gateway.url], "key") as client:
        records = client.list_records("w")
        assert next(records) == {"document_id": "a"}
        with pytest.raises(WorthwiseError, match="412 workspace_reopened"):
            next(records)


def test_does_not_resend_a_setting_that_a_late_attempt_could_undo(start_gateway):
    gateway = start_gateway(*[{"status": 502, "body": {}}] * 2, ACK)
    with WorthwiseClient([gateway.url], "key") as client:
        with pytest.raises(WorthwiseError, match="outcome_unknown"):
            client.admin.put_limits("w", max_chunks=1)
        with pytest.raises(WorthwiseError, match="outcome_unknown"):
            client.admin.start_reembedding("next")


def test_requests_do_not_search_for_an_absent_module(start_gateway):
    """Each search holds an import lock, which a fork can copy."""
    gateway = start_gateway(ACK, ACK)
    program = """
import importlib.machinery, sys
find_spec, searched_names = importlib.machinery.PathFinder.find_spec, []
def find_spec_without_sniffio(name, *arguments):
    searched_names.append(name)
    return None if name == "sniffio" else find_spec(name, *arguments)
importlib.machinery.PathFinder.find_spec = find_spec_without_sniffio
from worthwise import WorthwiseClient
with WorthwiseClient([sys.argv[1]], "key") as client:
    client.delete_document("w", "d")
    searched_names.clear()
    client.delete_document("w", "d")
    print(searched_names)
"""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}

    assert subprocess.check_output([sys.executable, "-c", program, gateway.url], env=environment, text=True) == "[]\n"


def test_blocking_client_serves_threads_and_a_forked_process(start_gateway):
    gateway = start_gateway(*[ACK] * 21)
    with WorthwiseClient([gateway.url], "key") as client, ThreadPoolExecutor(4) as threads:
        assert list(threads.map(lambda _: client.delete_document("w", "d"), range(20))) == [{"version": 7}] * 20
        child = multiprocessing.get_context("fork").Process(target=client.delete_document, args=("w", "d"), daemon=True)
        child.start()
        child.join(30)

    assert (child.exitcode, len(gateway.requests)) == (0, 21)
    with pytest.raises(RuntimeError, match="closed"):
        client.get_workspace("w")
