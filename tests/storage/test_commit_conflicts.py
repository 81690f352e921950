"""Two different commits of one key."""

import msgspec
from nacl.signing import SigningKey

from tests.support.homes import open_round, reserve_submission
from tests.support.refusals import get_refusal_code


async def test_commit_that_was_never_logged_causes_no_conflict(cluster):
    home, signing_key = await cluster.create_home(), SigningKey.generate()
    await open_round(cluster, home)
    (first, _), (second, _) = [await reserve_submission(cluster, home, signing_key) for _ in "ab"]
    name, *others = cluster.names
    for other in others:
        cluster.processes.kill_node(other)
    for messages in (first, second):
        body = msgspec.json.encode(messages.commit_request)
        request = cluster.client.send_request(name, "POST", "/v1/commits", dict, data=body)
        assert await get_refusal_code(request) == "unavailable"
    for other in others:
        cluster.processes.restart_node(other)
    receipt = await home.submit_commit(second.commit_request)
    assert receipt.body.commitment == second.commit.body.commitment
    assert await get_refusal_code(home.submit_commit(first.commit_request)) == "commit_conflict"
