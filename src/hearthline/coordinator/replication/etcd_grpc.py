"""Runs transactions through etcd's gRPC API."""

from typing import Any

import grpc
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from yarl import URL

from hearthline.coordinator.replication.certificates import Credentials
from hearthline.coordinator.replication.etcd_client import REQUEST_TIMEOUT_S, Request
from hearthline.coordinator.replication.log import LogUnavailableError

_Field = descriptor_pb2.FieldDescriptorProto
_SCALAR_TYPES = {"bytes": _Field.TYPE_BYTES, "int64": _Field.TYPE_INT64, "bool": _Field.TYPE_BOOL}
# The fields of etcd's API that the log uses, as "type name number". "[]" marks a repeated field.
_MESSAGES = {
    "TxnRequest": ["Compare[] compare 1", "RequestOp[] success 2", "RequestOp[] failure 3"],
    "Compare": ["int64 target 2", "bytes key 3", "int64 version 4", "bytes value 7"],
    "RequestOp": ["Range request_range 1", "Put request_put 2", "Range request_delete_range 3"],
    "Range": ["bytes key 1", "bytes range_end 2", "bool serializable 7"],
    "Put": ["bytes key 1", "bytes value 2"],
    "TxnResponse": ["Header header 1", "bool succeeded 2", "ResponseOp[] responses 3"],
    "Header": ["int64 revision 3"],
    "ResponseOp": ["RangeResponse response_range 1"],
    "RangeResponse": ["KeyValue[] kvs 2"],
    "KeyValue": ["bytes key 1", "bytes value 5"],
}


def _build_message_classes() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="etcd.proto")
    for message_name, fields in _MESSAGES.items():
        message = file.message_type.add(name=message_name)
        for type_name, name, number in map(str.split, fields):
            label = _Field.LABEL_REPEATED if type_name.endswith("[]") else _Field.LABEL_OPTIONAL
            field = message.field.add(name=name, number=int(number), label=label)
            field.type = _SCALAR_TYPES.get(type_name, _Field.TYPE_MESSAGE)
            if field.type == _Field.TYPE_MESSAGE:
                field.type_name = "." + type_name.removesuffix("[]")
    return message_factory.GetMessages([file], descriptor_pool.DescriptorPool())


class TransactionClient:
    """Calls the member at `url`."""

    def __init__(self, url: str, credentials: Credentials) -> None:
        files = (credentials.authority_file, credentials.key_file, credentials.certificate_file)
        options = [
            ("grpc.max_receive_message_length", -1),
            ("grpc.enable_http_proxy", 0),
            ("grpc.initial_reconnect_backoff_ms", 100),
            ("grpc.max_reconnect_backoff_ms", 100),
        ]
        secrets = grpc.ssl_channel_credentials(*(path.read_bytes() for path in files))
        self._channel = grpc.aio.secure_channel(URL(url).authority, secrets, options)
        classes = _build_message_classes()
        self._request_class = classes["TxnRequest"]
        self._call = self._channel.unary_unary(
            "/etcdserverpb.KV/Txn",
            self._request_class.SerializeToString,
            classes["TxnResponse"].FromString,
        )

    async def run_transaction(self, transaction: Request) -> Any:
        """Run `transaction`, which has the keys compare, success and failure."""
        try:
            return await self._call(self._request_class(**transaction), timeout=REQUEST_TIMEOUT_S)
        except grpc.aio.AioRpcError as error:
            raise LogUnavailableError(f"etcd returned {error.code()}: {error.details()}") from None
