"""Prints the passages that a user may read, for a model's prompt. Usage: retrieve.py WORKSPACE QUESTION PRINCIPAL..."""

import os
import sys

from worthwise import WorthwiseClient

workspace_id, question, *principals = sys.argv[1:]
with WorthwiseClient(
    os.environ["WORTHWISE_URL"].split(","), os.environ["WORTHWISE_API_KEY"], ca_file=os.environ.get("WORTHWISE_CA_FILE")
) as client:
    response = client.search_workspace(
        workspace_id,
        query=question,
        mode="hybrid",
        principals=principals,
        filter={"$not": {"status": "archived"}},
        top_k=5,
        max_hits_per_document=1,
        context_chunks=1,
    )
for number, hit in enumerate(response["hits"], 1):
    print(f"[{number}] {hit['title']} ({hit['document_id']}, version {hit['version']})\n{hit['context']['text']}\n")
if response["partial"] or response["freshness"]["lag_ms"] > 5000:
    print("Some pages may be missing.")
