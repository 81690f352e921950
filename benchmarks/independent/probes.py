"""Requests that must be refused with a documented code, and changes of a payout address."""

import base64

from wire import Identity


async def send_invalid_requests(recorder, pool, seed, number):
    identity, pool_id = Identity(seed, "probe"), pool["pool_id"]
    urls, storage_urls = pool["coordinator_urls"], [node["url"] for node in pool["storage_nodes"]]
    commit = {"round_number": number, "commitment": "0" * 64, "sequence_count": 1}
    commit |= {"shard_nonce": 0, "ticket_nonce": 0}
    signed = identity.sign_body("commit", pool_id, commit)
    future_commit = commit | {"round_number": number + 100}
    for code, message in [
        ("bad_signature", signed | {"key": Identity(seed, "probe", 1).key}),
        ("bad_signature", identity.sign_body("commit", "0" * 64, commit)),
        ("bad_signature", identity.sign_body("reveal", pool_id, commit)),
        ("wrong_round", identity.sign_body("commit", pool_id, future_commit)),
        ("malformed", identity.sign_body("commit", pool_id, commit | {"sequence_count": -1})),
        ("too_large", signed | {"padding": " " * 5000}),
    ]:
        await recorder.retry_request(urls, "/v1/commits", "POST", message, expected_codes=[code])
    reveal = {"round_number": number, "digest": "0" * 64, "size": 8, "salt": "0" * 64}
    upload = "/v1/reveals", "PUT", identity.sign_body("reveal", pool_id, reveal), bytes(8)
    codes = ["no_commitment", "reveal_early", "reveal_late"]
    await recorder.retry_request(storage_urls, *upload, expected_codes=codes)
    request = "/internal/v1/inventory", "POST", {}
    await recorder.retry_request(storage_urls, *request, expected_codes=["unauthorized"])
    held_out_digest = pool["genesis"]["data"]["held_out_digest"]
    for code, node_urls, path in [
        ("unauthorized", urls, "/internal/v1/snapshot"),
        ("unauthorized", urls, f"/internal/v1/held-out/{held_out_digest}"),
        ("not_found", storage_urls, f"/v1/blobs/{held_out_digest}"),
    ]:
        await recorder.retry_request(node_urls, path, expected_codes=[code])


async def send_invalid_reports(recorder, pool, seed, number):
    """Report with a key that has no stake."""
    identity = Identity(seed, "probe")
    values = base64.b64encode(bytes(24)).decode()
    report = {"round_number": number, "task_id": 0, "values": values, "token_count": 0}
    signed = identity.sign_body("report", pool["pool_id"], report)
    staked_key = next(iter(pool["genesis"]["stakes"]))
    for code, messages in [
        ("bad_signature", [signed | {"key": staked_key}]),
        ("malformed", [signed | {"body": report | {"values": [[0] * 6]}}]),
        ("malformed", [signed] * 17),
    ]:
        request = pool["coordinator_urls"], "/v1/reports", "POST", messages
        await recorder.retry_request(*request, expected_codes=[code])


async def change_payout_address(recorder, pool, identity, number):
    """Set the address `address-NUMBER`, then replay an older one."""

    async def send_address(sequence_number, **labels):
        body = {"address": f"address-{sequence_number}", "sequence_number": sequence_number}
        message = identity.sign_body("payout-address", pool["pool_id"], body)
        urls = pool["coordinator_urls"]
        await recorder.retry_request(urls, "/v1/payout-addresses", "POST", message, **labels)

    await send_address(number)
    if number > 1:
        await send_address(number - 1, expected_codes=["stale_sequence_number"])
