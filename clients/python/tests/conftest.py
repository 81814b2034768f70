import asyncio
import contextlib
import json
import threading
import time
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from worthwise import AsyncWorthwiseClient, WorthwiseClient


@dataclass
class Request:
    line: str
    if_match: str | None
    max_overwritten_version: str | None
    body: bytes
    sent_path: str | None


class ScriptedHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        bound = self.headers.get("Worthwise-Max-Overwritten-Version")
        line, sent_path = f"{self.command} {self.path}", self.headers.get("Worthwise-Path")
        self.server.requests.append(Request(line, self.headers.get("If-Match"), bound, body, sent_path))
        reply = self.server.replies.pop(0) if self.server.replies else "disconnect"
        if reply == "drip":
            self.send_endless_body()
        if reply in ("disconnect", "drip"):
            self.close_connection = True
            return
        content = reply["body"] if isinstance(reply["body"], bytes) else json.dumps(reply["body"]).encode()
        api_type = "application/json" if reply["status"] == 200 else "application/problem+json"
        self.send_response(reply["status"])
        self.send_header("Content-Type", reply.get("content_type", api_type))
        self.send_header("Content-Length", len(content))
        for name, value in reply.get("headers", {}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = handle_request

    def send_endless_body(self):
        self.send_response(200)
        self.end_headers()
        with contextlib.suppress(OSError):
            while True:
                self.wfile.write(b" ")
                time.sleep(0.1)

    def log_message(self, *_arguments):
        pass


@pytest.fixture
def start_gateway():
    servers = []

    def start_server(*replies):
        server = ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler)
        server.replies, server.requests = list(replies), []
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        servers.append(server)
        return server

    yield start_server
    for server in servers:
        server.shutdown()
        server.server_close()


class AwaitingClient:
    """Awaits each call of the asynchronous client on the test's thread."""

    def __init__(self, *arguments, **options):
        self.runner = asyncio.Runner()
        self.client = AsyncWorthwiseClient(*arguments, **options)

    def __getattr__(self, name):
        return lambda *arguments, **options: self.runner.run(getattr(self.client, name)(*arguments, **options))

    def close(self):
        self.runner.run(self.client.close())
        self.runner.close()


@pytest.fixture(params=[WorthwiseClient, AwaitingClient])
def create_client(request):
    with contextlib.ExitStack() as clients:
        yield lambda *urls, **options: clients.enter_context(contextlib.closing(request.param(urls, "key", **options)))
