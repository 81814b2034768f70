"""JSON in which no number is rounded."""

import json
from collections.abc import Mapping
from decimal import Decimal
from typing import Any, Self


class NumberLiteral(Decimal):
    """A number that is sent in the notation in which it was received, such as ``1e5``."""

    _literal: str

    def __new__(cls, literal: str) -> Self:
        number = super().__new__(cls, literal)
        number._literal = literal
        return number

    def __str__(self) -> str:
        return self._literal


def decode_json(body: bytes, keep_notation: bool = False) -> Any:
    """A fraction becomes a NumberLiteral if a float would round it, or with `keep_notation` print it differently."""

    def parse_float(literal: str) -> float | NumberLiteral:
        number = float(literal)
        exact = repr(number) == literal or (not keep_notation and Decimal(repr(number)) == Decimal(literal))
        return number if exact else NumberLiteral(literal)

    def parse_int(literal: str) -> int | NumberLiteral:
        return NumberLiteral(literal) if literal == "-0" else int(literal)

    return json.loads(body, parse_float=parse_float, parse_int=parse_int if keep_notation else None)


def encode_json(value: object) -> bytes:
    """Raises TypeError or ValueError if `value` has no JSON form, like NaN or a lone surrogate."""
    if isinstance(value, Decimal):
        if not value.is_finite():
            raise ValueError(f"the number {value} is not finite")
        return str(value).encode()
    if isinstance(value, Mapping):
        return b"{%b}" % b",".join(b"%b:%b" % (encode_json(str(key)), encode_json(item)) for key, item in value.items())
    if isinstance(value, list | tuple) and any(isinstance(item, Decimal | Mapping) for item in value):
        return b"[%b]" % b",".join(map(encode_json, value))
    return json.dumps(value, ensure_ascii=False, allow_nan=False, separators=(",", ":")).encode()
