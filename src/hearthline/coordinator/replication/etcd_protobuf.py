"""The Protocol Buffers encoding of the etcd transactions that the log uses."""

from collections import defaultdict
from typing import Any

from hearthline.coordinator.replication.etcd_client import (
    Header,
    KeyValue,
    OperationResponse,
    RangeResponse,
    TransactionResponse,
)

_VARINT, _LENGTH_DELIMITED = 0, 2
_OPERATION_FIELDS = {"request_range": 1, "request_put": 2, "request_delete_range": 3}
# The field numbers of each message, by the name of the field that holds the message.
_FIELD_NUMBERS = {
    "transaction": {"compare": 1, "success": 2, "failure": 3},
    "compare": {"target": 2, "key": 3, "version": 4, "value": 7},
    "success": _OPERATION_FIELDS,
    "failure": _OPERATION_FIELDS,
    "request_range": {"key": 1, "range_end": 2, "serializable": 7},
    "request_put": {"key": 1, "value": 2},
    "request_delete_range": {"key": 1, "range_end": 2},
}


def encode_request(request: dict[str, Any], name: str = "transaction") -> bytes:
    """Encode `request`, the message in field `name`."""
    parts = []
    for field, values in request.items():
        tag = _FIELD_NUMBERS[name][field] << 3
        for value in values if isinstance(values, list) else [values]:
            if isinstance(value, int):
                parts += [_encode_varint(tag | _VARINT), _encode_varint(value)]
            else:
                data = value if isinstance(value, bytes) else encode_request(value, field)
                parts += [_encode_varint(tag | _LENGTH_DELIMITED), _encode_varint(len(data)), data]
    return b"".join(parts)


def decode_response(data: bytes) -> TransactionResponse:
    """Decode etcd's `TxnResponse`."""
    fields = _decode_fields(memoryview(data))
    header = _decode_fields(*fields[1])
    operations = []
    for operation in map(_decode_fields, fields[3]):
        pairs = [_decode_fields(pair) for page in operation[1] for pair in _decode_fields(page)[2]]
        key_values = [KeyValue(bytes(*pair[1]), bytes(*pair[5])) for pair in pairs]
        operations.append(OperationResponse(RangeResponse(key_values)))
    return TransactionResponse(Header(int(*header[2]), int(*header[3])), any(fields[2]), operations)


def _decode_fields(data: memoryview) -> defaultdict[int, list[Any]]:
    """Return the values of each field number. etcd's responses have no fixed-width field."""
    fields, offset = defaultdict[int, list[Any]](list), 0
    while offset < len(data):
        tag, offset = _decode_varint(data, offset)
        number, offset = _decode_varint(data, offset)
        if tag & 7 == _VARINT:
            fields[tag >> 3].append(number)
        else:
            fields[tag >> 3].append(data[offset : offset + number])
            offset += number
    return fields


def _encode_varint(number: int) -> bytes:
    return (
        bytes([number])
        if number < 128
        else bytes([number & 127 | 128]) + _encode_varint(number >> 7)
    )


def _decode_varint(data: memoryview, offset: int) -> tuple[int, int]:
    """Return the number at `offset`, and the offset after it."""
    number = shift = 0
    while True:
        byte, offset = data[offset], offset + 1
        number |= (byte & 127) << shift
        if byte < 128:
            return number, offset
        shift += 7
