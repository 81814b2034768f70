"""Synchronous and asynchronous clients of the Worthwise search API."""

from worthwise import types
from worthwise._admin import AsyncAdminClient
from worthwise._blocking import AdminClient, WorthwiseClient
from worthwise._client import AsyncWorthwiseClient
from worthwise._json import NumberLiteral
from worthwise._problems import WorthwiseError

__all__ = [
    "AdminClient",
    "AsyncAdminClient",
    "AsyncWorthwiseClient",
    "NumberLiteral",
    "WorthwiseClient",
    "WorthwiseError",
    "types",
]
