import asyncio
import random
import re
from collections import Counter
from urllib.parse import quote

import msgspec
from msgspec.structs import replace
from yarl import URL

from hearthline.client.joining import CoordinatorChange, JoinRequest
from hearthline.client.storage import ItemsRequest
from hearthline.client.wire import ModelLoss, ValidatorHeartbeat
from hearthline.coordinator.formats import Proposal
from hearthline.coordinator.node import ENDPOINTS
from hearthline.protocol import entries
from hearthline.protocol.committees.entries import SumEntry
from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.crypto import sign_message
from hearthline.protocol.errors import Refusal
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import LeaveRequest, PayoutAddress, Reservation
from tests.support.fuzzing import INVALID_VALUES, generate_bodies
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import (
    VERSION_HEADERS,
    build_submission,
    count_useful_updates,
    derive_key,
)

ENTRY_COUNT = "hearthline_log_entries_total"


async def send_bytes(cluster, method, path, body=None, token=None):
    """Return the refusal code of the response, or "ok"."""
    url = URL(cluster.urls["coordinator-0"] + path, encoded=True)
    headers = {"Authorization": f"Bearer {token}"} if token is not None else {}
    headers |= VERSION_HEADERS
    async with cluster.session.request(method, url, data=body, headers=headers) as response:
        data = await response.read()
    assert response.status != 500, (path, body)
    return "ok" if response.ok else msgspec.json.decode(data, type=Refusal).code


async def test_fuzzed_bodies_never_cause_a_server_error(cluster):
    pool, key, rng = cluster.pool, derive_key("fuzzer"), random.Random(0)
    submissions, _ = await cluster.commit_round(2)
    outcomes = await cluster.client.append_entries([item.build_entry() for item in submissions])
    number = outcomes[0].receipt.body.round_number
    fields = dict.fromkeys(SumClaim.__struct_fields__, 1) | {
        "input_digest": "0" * 64,
        "digest": "0" * 64,
    }
    claim = sign_message(key, pool.pool_id, SumClaim(**fields))
    heartbeat = ValidatorHeartbeat(0, False, ModelLoss("0" * 64, 1))
    messages = {
        "/v1/reservations": sign_message(key, pool.pool_id, Reservation(number, 0)),
        "/internal/v1/rounds/{round_number}/worker-results": ["0" * 64],
        "/internal/v1/commit-checks": submissions[0].commit,
        "/internal/v1/commits": entries.CommitEntry(submissions[0].commit, ()),
        "/v1/reports": [sign_message(key, pool.pool_id, Report(number, 0, "0" * 64, bytes(4), 0))],
        "/v1/payout-addresses": sign_message(key, pool.pool_id, PayoutAddress("account", 1)),
        "/v1/leave-requests": sign_message(key, pool.pool_id, LeaveRequest(number)),
        "/v1/validator-heartbeats": sign_message(
            cluster.validator_keys[0], pool.pool_id, heartbeat
        ),
        "/v1/relays/{name}/v1/blobs/{digest}/items": ItemsRequest(0, 1, [0]),
        "/internal/v1/reveal-checks": submissions[0].reveal,
        "/internal/v1/sum-checks": claim,
        "/internal/v1/proposals": [Proposal("id", [submissions[0].build_entry()])],
        "/v1/joins": sign_message(
            key, pool.pool_id, JoinRequest("storage", "0" * 64, "0" * 64, True)
        ),
        "/internal/v1/join-grants": entries.SetJoinGrant(
            "node", entries.JoinGrant("node", "storage", "0" * 64, 0, b""), 0
        ),
        "/internal/v1/coordinators": CoordinatorChange("node", pool.config.coordinators[0]),
        "/internal/v1/entries": [
            submissions[0].build_entry(),
            SumEntry(claim, BlobRef("0" * 64, 1), 0),
            entries.HeartbeatEntry("storage-0", 0),
            entries.RegisterValidator("1" * 64, 1, "deposit"),
        ],
    }
    assert {*messages, "/v1/commits"} == {
        endpoint.path for endpoint in ENDPOINTS if endpoint.method == "POST"
    }
    for template, message in messages.items():
        path = template.format(round_number=1, name="storage-0", digest="0" * 64)
        codes = [
            await send_bytes(cluster, "POST", path, body, pool.operator_token)
            for body in generate_bodies(message, rng)
        ]
        assert codes.count("malformed") > len(codes) / 2
    header = await cluster.finish_round()
    assert (header.reveal_count, header.accepted_count) == (2, count_useful_updates(header))


async def test_fuzzed_parameters_never_cause_a_server_error(cluster):
    await cluster.run_round()
    rng, codes = random.Random(0), Counter()
    values = [quote(str(value), safe="", errors="surrogatepass") for value in INVALID_VALUES]
    values += 4 * ["0", "1", "1e3", str(2**53), "score", "0" * 64]
    for endpoint in ENDPOINTS:
        parameter_type = endpoint.argument_types.get("parameters")
        for _ in range(60 if parameter_type and endpoint.method == "GET" else 0):
            path = re.sub(r"{\w+}", lambda _: rng.choice(values), endpoint.path)
            names = [name for name in parameter_type.__struct_fields__ if rng.random() < 0.7]
            path += "?" + "&".join(f"{name}={rng.choice(values)}" for name in names)
            codes[await send_bytes(cluster, "GET", path, token=cluster.pool.operator_token)] += 1
    assert set(codes) - {"bad_signature"} == {"ok", "malformed", "not_found"}


async def test_internal_endpoints_require_the_operator_token(cluster):
    internal = [endpoint for endpoint in ENDPOINTS if not endpoint.path.startswith("/v1/")]
    assert internal
    for endpoint in internal:
        path = endpoint.path.format(
            key="0" * 64, digest=cluster.pool.genesis.data.held_out_digest, round_number=1
        )
        for token in (None, "0" * 64, "\u00e9", cluster.pool.operator_token[:-1]):
            assert await send_bytes(cluster, endpoint.method, path, token=token) == "unauthorized"


async def test_bad_signatures_are_refused_before_the_log(cluster):
    client, key, other_pool_id = cluster.client, cluster.validator_keys[0], "0" * 64
    submission = build_submission(other_pool_id, await cluster.open_round(), 0)
    entry_count = await cluster.read_metric(ENTRY_COUNT)
    identity_point = replace(submission.commit, key="01" + "0" * 62, signature="01" + "0" * 126)
    for request in (
        client.submit_commit(submission.commit),
        client.submit_commit(identity_point),
        client.submit_reservation(sign_message(key, other_pool_id, Reservation(1, 0))),
        client.submit_reports([sign_message(key, other_pool_id, Report(1, 0, "0" * 64, b"", 0))]),
        client.submit_leave(sign_message(key, other_pool_id, LeaveRequest(1))),
        client.submit_payout_address(sign_message(key, other_pool_id, PayoutAddress("a", 1))),
    ):
        assert await get_refusal_code(request) == "bad_signature"
    assert await cluster.read_metric(ENTRY_COUNT) == entry_count


async def test_flood_from_one_key_logs_one_entry(cluster):
    pool_id, opening = cluster.pool.pool_id, await cluster.open_reserved_round(1)
    entry_count = await cluster.read_metric(ENTRY_COUNT)
    report = sign_message(derive_key("worker"), pool_id, Report(1, 0, "0" * 64, b"", 0))
    commits = [build_submission(pool_id, opening, 0, f"update {i}").commit for i in range(4)]
    requests = [("/v1/reports", [report])] * 100 + [
        ("/internal/v1/commits", entries.CommitEntry(commits[index % 4])) for index in range(400)
    ]
    codes = await asyncio.gather(
        *(
            send_bytes(
                cluster, "POST", path, msgspec.json.encode(body), cluster.pool.operator_token
            )
            for path, body in requests
        )
    )
    assert Counter(codes) == {"ok": 100, "commit_conflict": 300, "not_assigned": 100}
    assert await cluster.read_metric(ENTRY_COUNT) == entry_count + 1


async def test_payout_addresses_of_new_keys_are_rate_limited_apart_from_staked_keys(cluster):
    def submit_address(key):
        message = sign_message(key, cluster.pool.pool_id, PayoutAddress("account", 1))
        return send_bytes(cluster, "POST", "/v1/payout-addresses", msgspec.json.encode(message))

    entry_count = await cluster.read_metric(ENTRY_COUNT)
    codes = await asyncio.gather(*(submit_address(derive_key("new", i)) for i in range(500)))
    assert set(codes) == {"ok", "overloaded"}
    assert await cluster.read_metric(ENTRY_COUNT) == entry_count + codes.count("ok")
    assert await submit_address(cluster.validator_keys[0]) == "ok"
