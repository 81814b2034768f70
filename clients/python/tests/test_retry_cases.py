import json
from pathlib import Path

import pytest

from worthwise import WorthwiseError

SUITE = json.loads((Path(__file__).parents[2] / "retry-cases.json").read_bytes())


def expand_reply(reply):
    if isinstance(reply, list):
        return {"status": 200, "body": {"results": [SUITE["replies"][name]["body"] for name in reply]}}
    return reply if reply == "disconnect" else SUITE["replies"][reply]


def create_operation(name):
    operation = dict(SUITE["operations"][name])
    if "text_length" in operation:
        operation["text"] = "x" * operation.pop("text_length")
    return operation


def format_result(result):
    return "200" if "version" in result else f"{result['status']} {result['code']}"


def run_call(client, call):
    if "batch" in call:
        return [format_result(result) for result in client.write_batch(map(create_operation, call["batch"]))]
    fields = create_operation(call.get("write") or call["get"])
    method_name, ids = f"{fields.pop('op')}_document", (fields.pop("workspace_id"), fields.pop("document_id"))
    try:
        result = client.get_document(*ids) if "get" in call else getattr(client, method_name)(*ids, **fields)
    except WorthwiseError as error:
        result = error.problem
    return ["absent" if result is None else format_result(result)]


def format_bound(bound):
    return "" if bound in (None, "0") else f"<={bound}"


def format_request(request):
    has_condition = "if_deleted_version" in request.line or b"if_deleted_version" in request.body
    assert (request.max_overwritten_version is not None) == has_condition
    if request.line != "POST /v1/batch":
        return " ".join(filter(None, [request.line, request.if_match])) + format_bound(request.max_overwritten_version)
    return " ".join(
        "@".join(str(operation[name]) for name in ("document_id", "if_deleted_version") if name in operation)
        + format_bound(operation.get("max_overwritten_version", request.max_overwritten_version))
        for operation in json.loads(request.body)["operations"]
    )


@pytest.mark.parametrize("case", SUITE["cases"], ids=lambda case: case["name"])
def test_retry_case(case, start_gateway, create_client):
    gateway = start_gateway(*map(expand_reply, case["replies"]))
    client = create_client(gateway.url)

    assert [result for call in case["calls"] for result in run_call(client, call)] == case["expected_results"]
    assert list(map(format_request, gateway.requests)) == case["expected_requests"]
