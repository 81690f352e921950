"""The OpenAPI 3.1 description of the public endpoints, generated from the message Structs."""

import inspect
from collections.abc import Iterable
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta

from hearthline.client.reveal_sender import UploadState
from hearthline.client.storage import Digests, ItemsRequest
from hearthline.client.storage_transport import MESSAGE_HEADER
from hearthline.client.timing import MAX_WAIT_MS
from hearthline.client.uplink import MAX_PROBE_SIZE, PROBE_PATH
from hearthline.client.warmup import MAX_WARMUP_SIZE, WARMUP_PATH
from hearthline.client.wire import (
    PUBLICATION_PATH,
    SLOW_NODES_PATH,
    STAMP_PATH,
    Accepted,
    CommitRequest,
    SlowNodeReport,
)
from hearthline.coordinator.endpoints import Endpoint
from hearthline.protocol.committees.messages import SumClaim
from hearthline.protocol.crypto import Count, Digest, PublicKey, Signed
from hearthline.protocol.errors import Refusal
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.protocol.version import PROTOCOL_VERSION

Json = dict[str, Any]

_SHARED_PATHS = (PUBLICATION_PATH, "/v1/reservations")  # of coordinators and storage nodes
_DESCRIPTION = (
    "Send operations tagged `coordinator` to any coordinator, and operations tagged `storage` to "
    "any storage node. `GET /v1/pool` lists the URLs of both."
)


class _Operation(NamedTuple):
    method: str
    path: str
    name: str
    summary: str
    response_type: Any
    parameters: dict[str, Any]  # name -> type
    body_type: Any = None
    header_type: Any = None
    required_parameters: tuple[str, ...] = ()
    role: str = "storage"


# Roles do not import each other, so a test compares this list with a storage node's routes.
_STORAGE_OPERATIONS = (
    _Operation(
        "GET",
        "/v1/storage-nodes",
        "list_storage_nodes",
        "List the storage nodes of the status's `storage_version`.",
        tuple[StorageNode, ...],
        {},
    ),
    _Operation(
        "POST",
        SLOW_NODES_PATH,
        "report_slow_node",
        "Report another node whose response lagged. Many reports raise an alert.",
        Accepted,
        {},
        SlowNodeReport,
    ),
    _Operation(
        "POST",
        "/v1/commits",
        "submit_commit",
        "Commit to an update. A coordinator redirects this to a storage node with status 307.",
        Signed[Receipt],
        {},
        CommitRequest,
    ),
    _Operation(
        "POST",
        "/v1/training-files/{digest}/items",
        "download_training_items",
        "Download up to 256 KiB of a training file or row tree through any storage node.",
        bytes,
        {"digest": Digest},
        ItemsRequest,
    ),
    _Operation(
        "PUT",
        "/v1/reveals",
        "upload_reveal",
        "Upload an update from byte `offset` on. Content-Length is required.",
        Signed[Receipt],
        {
            "offset": Count,
            "report_ms": Annotated[
                Count,
                msgspec.Meta(
                    description="If the receipt takes longer, the response is application/x-ndjson"
                    " with a line `{state}` per interval, and last `{receipt}` or `{refusal}`."
                ),
            ],
            "start_proof": Annotated[
                str, Meta(description="From the state at a failed node; the lost time is credited.")
            ],
            "previous_node": Annotated[
                str, Meta(description="A node that got the same reveal; its arrival time counts.")
            ],
            "may_move": Annotated[
                bool,
                Meta(
                    description="With `Expect: 100-continue`: a node that lags may answer with the"
                    " line `{referral: {node, start_proof}}`. Send the reveal there at once."
                ),
            ],
        },
        bytes,
        Signed[Reveal],
    ),
    _Operation(
        "GET",
        "/v1/reveals/{round_number}/{worker}",
        "get_upload_state",
        "Get the offset at which an interrupted upload resumes on this node.",
        UploadState,
        {"round_number": Count, "worker": PublicKey},
    ),
    _Operation(
        "GET",
        STAMP_PATH,
        "get_reveal_stamp",
        "For peers: get when an unlogged reveal arrived. `digest` is that of the signed message.",
        int,
        {"round_number": Count, "worker": PublicKey, "digest": Digest},
    ),
    _Operation(
        "PUT",
        PROBE_PATH,
        "probe_uplink",
        f"Time an upload. The node discards the body of at most {MAX_PROBE_SIZE} bytes.",
        None,
        {},
        bytes,
    ),
    _Operation(
        "PUT", "/v1/sums", "upload_sum", "Answer a sum task.", BlobRef, {}, bytes, Signed[SumClaim]
    ),
    _Operation(
        "GET",
        "/v1/means/{round_number}",
        "wait_for_mean",
        "Download the open round's mean. The status is 204 if it has none after `wait_ms`.",
        bytes,
        {
            "round_number": Count,
            "wait_ms": Annotated[int, Meta(ge=0, le=MAX_WAIT_MS)],
            "may_pack": Annotated[
                bool, Meta(description="Allows the shorter format of `arithmetic/packing.py`.")
            ],
        },
    ),
    _Operation(
        "GET",
        WARMUP_PATH,
        "warm_connection",
        "Download up to `size` zeros, unless this connection has already carried as many.",
        bytes,
        {"size": Annotated[int, Meta(ge=0, le=MAX_WARMUP_SIZE)]},
    ),
    _Operation(
        "GET",
        "/v1/updates/{round_number}",
        "list_updates",
        "List the digests of a final round's updates that this node holds.",
        list[Digest],
        {"round_number": Count},
    ),
    _Operation(
        "GET",
        "/v1/blobs/{digest}",
        "download_blob",
        "Download a blob. Range requests are supported.",
        bytes,
        {
            "digest": Digest,
            "size": Annotated[Count, Meta(description="Lets any node relay a current blob.")],
            "holders": Annotated[str, Meta(description="`BlobRef.holders`, joined by commas.")],
        },
    ),
    _Operation(
        "PUT",
        "/v1/blobs/{digest}",
        "restore_blob",
        "Upload a lost update of `worker`, model of `round_number` or public file again.",
        BlobRef,
        {"digest": Digest, "round_number": Count, "worker": PublicKey},
        bytes,
    ),
    _Operation(
        "POST",
        "/v1/blobs",
        "download_blobs",
        "Download the concatenation of blobs of up to 256 KiB, all of which the node must have.",
        bytes,
        {},
        Digests,
    ),
    _Operation(
        "POST",
        "/v1/blobs/{digest}/items",
        "download_items",
        "Download equally sized parts of a blob, such as training rows.",
        bytes,
        {"digest": Digest},
        ItemsRequest,
    ),
    _Operation(
        "POST",
        "/v1/blobs/{digest}/scrub",
        "scrub_blob",
        "Ask the node to check a copy whose digest did not match.",
        type(None),
        {"digest": Digest},
    ),
)


def build_openapi(endpoints: Iterable[Endpoint]) -> Json:
    """Return the description of the public `endpoints` and of storage nodes' public routes."""
    builder = _OperationBuilder()
    operations = [_convert_endpoint(item) for item in endpoints if not item.is_internal]
    paths: Json = {}
    for operation in (*operations, *_STORAGE_OPERATIONS):
        methods = paths.setdefault(operation.path, {})
        methods[operation.method.lower()] = builder.describe_operation(operation)
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "Hearthline",
            "version": str(PROTOCOL_VERSION),
            "description": _DESCRIPTION,
        },
        "paths": paths,
        "components": {"schemas": dict(sorted(builder.components.items()))},
    }


def _convert_endpoint(endpoint: Endpoint) -> _Operation:
    parameter_type = endpoint.argument_types.get("parameters")
    fields = msgspec.structs.fields(parameter_type) if parameter_type else ()
    return _Operation(
        endpoint.method,
        endpoint.path,
        endpoint.function.__name__,
        inspect.getdoc(endpoint.function) or "",
        endpoint.response_type,
        {field.name: field.type for field in fields},
        body_type=endpoint.argument_types.get("message"),
        required_parameters=tuple(field.name for field in fields if field.required),
        role="coordinator",
    )


class _OperationBuilder:
    """Describes operations and collects the schemas that they refer to."""

    def __init__(self) -> None:
        self.components: Json = {}

    def describe_operation(self, operation: _Operation) -> Json:
        description = {
            "operationId": operation.name,
            "summary": operation.summary,
            "tags": [operation.role] + ["storage"] * (operation.path in _SHARED_PATHS),
            "parameters": self._describe_parameters(operation),
            "responses": {
                "200": {
                    "description": "Success",
                    **self._describe_content(operation.response_type),
                },
                "default": {"description": "Refusal", **self._describe_content(Refusal)},
            },
        }
        if operation.body_type is not None:
            content = self._describe_content(operation.body_type)
            description["requestBody"] = {"required": True, **content}
        return description

    def _describe_parameters(self, operation: _Operation) -> list[Json]:
        parameters = []
        for name, value_type in operation.parameters.items():
            is_in_path = f"{{{name}}}" in operation.path
            parameters.append(
                {
                    "name": name,
                    "in": "path" if is_in_path else "query",
                    "required": is_in_path or name in operation.required_parameters,
                    "schema": self._build_schema(value_type),
                }
            )
        if operation.header_type is not None:
            content = self._describe_content(operation.header_type)
            parameters.append({"name": MESSAGE_HEADER, "in": "header", "required": True, **content})
        return parameters

    def _describe_content(self, value_type: Any) -> Json:
        if value_type is bytes:
            return {"content": {"application/octet-stream": {}}}
        return {"content": {"application/json": {"schema": self._build_schema(value_type)}}}

    def _build_schema(self, value_type: Any) -> Json:
        (schema,), components = msgspec.json.schema_components(
            [value_type], ref_template="#/components/schemas/{name}"
        )
        self.components |= components
        return schema
