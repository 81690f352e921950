"""Promises about final rounds, with a separate implementation of the merge and of the loss."""

import base64
from collections import Counter

import numpy as np
from wire import (
    compute_digest,
    compute_merkle_root,
    decode_model,
    encode_tensors,
    hash_tagged,
    is_signed_by,
    split_vector,
)

MAX_EVALUATION_COUNT = 64
LOSS_TOLERANCE = 1e-4


def check_chain(history):
    expected = history.pool_id, history.genesis["initial_model"]["digest"], None
    for number, record in history.records.items():
        header, body, opening = record["header"], record["body"], record["body"]["opening"]
        actual = header["previous_digest"], opening["model"]["digest"], opening["velocity"]
        is_kept = actual == expected and header["body_digest"] == hash_tagged("round-body", body)
        history.check_promise("P4 rounds form one hash chain", is_kept, number)
        is_kept = opening["seed_digest"] == hash_tagged("round-seed", body["challenge"]["seed"])
        history.check_promise("the seed matches the opening", is_kept, number)
        expected = (
            hash_tagged("round-header", header),
            header["model"]["digest"],
            header["velocity"],
        )


def check_updates(history):
    check_promise = history.check_promise
    for number, record in history.records.items():
        body = record["body"]
        opening, updates, validators = body["opening"], body["updates"], body["validators"]
        parameters, max_credit = opening["parameters"], body["challenge"]["rules"]["max_credit"]
        keys = [update["commit"]["key"] for update in updates]
        check_promise("P3 one payment per key and round", len(set(keys)) == len(keys), number)
        total_reward = sum(item["reward"] for item in updates + validators)
        check_promise("rewards fit the round's", total_reward <= parameters["round_reward"], number)
        if record["header"]["abandon_reason"]:
            is_kept = not total_reward and not any(item["slashed"] for item in validators)
            is_kept &= record["header"]["model"]["digest"] == opening["model"]["digest"]
            check_promise("P4 an abandoned round changes nothing", is_kept, number)
        validator_pool = parameters["round_reward"] * parameters["validator_percent"] // 100
        is_kept = sum(item["reward"] for item in validators) <= validator_pool
        is_kept &= all(item["valid_report_count"] for item in validators if item["reward"])
        check_promise("validators share their percentage by valid answers", is_kept, number)
        worker_pool = parameters["round_reward"] - validator_pool
        total_credit = sum(update["credit"] for update in updates) or 1
        for key, update in zip(keys, updates, strict=True):
            behavior, credit = history.get_behavior(update), update["credit"]
            context = number, behavior, update["measurement"]
            expected = -(-1023 * credit // max_credit), worker_pool * credit // total_credit
            is_kept = (update["weight"], update["reward"]) == expected
            check_promise("P6 weight and reward follow the credit", is_kept, *context)
            check_promise(
                "a zero has a reason", bool(credit) != bool(update["zero_reason"]), *context
            )
            if not credit:
                continue
            scope = history.pool_id, opening["model"]["digest"], key, update["reveal"]
            is_kept = update["commit"]["body"]["commitment"] == hash_tagged("commitment", *scope)
            is_kept &= is_signed_by(key, "commit", history.pool_id, update["commit"])
            check_promise("P1 an accepted update matches its commitment", is_kept, *context)
            is_kept = len(set(update["scorers"])) >= parameters["quorum_size"]
            check_promise("P1 an accepted update has a quorum", is_kept, *context)


def check_validators(history, dishonest_keys):
    check_promise, ejected_keys, rounds = history.check_promise, set(), []
    token_count = history.spec["batch_sequence_count"] * history.spec["sequence_length"]
    for number, record in history.records.items():
        header, evaluation_counts, penalties = record["header"], [], []
        for result in record["body"]["validators"]:
            check_promise("ejected keys are not drawn", result["key"] not in ejected_keys, number)
            if result["key"] not in dishonest_keys:
                is_kept = not result["conviction"] and not result["slashed"]
                check_promise("honest validators are never convicted", is_kept, number, result)
                evaluation_counts.append(result["token_count"] / token_count)
            elif result["conviction"]:
                check_promise("a conviction forfeits pay", not result["reward"], number, result)
                penalties.append("slashed" if result["slashed"] else "suspended")
                ejected_keys.update([result["key"]] if result["slashed"] else [])
        is_kept = max(evaluation_counts) <= MAX_EVALUATION_COUNT
        check_promise("P5 evaluations are bounded", is_kept, number, evaluation_counts)
        is_kept = header["jury_count"] <= len(dishonest_keys)
        check_promise("at most one jury per dishonest validator", is_kept, number)
        rounds.append(
            "round {round_number}: {commit_count} commits, {reveal_count} reveals, "
            "{accepted_count} accepted, step {step}, {jury_count} juries, "
            "abandoned {abandon_reason}, ".format(**header)
            + f"{max(evaluation_counts):.1f} evaluations, penalties {penalties}, extensions "
            + ", ".join("{phase} {cause} {duration_ms}".format(**e) for e in header["extensions"])
        )
    history.measurements["rounds"] = rounds


def _compute_mean(history, record):
    accepted = [update for update in record["body"]["updates"] if update["weight"]]
    weights = np.array([update["weight"] for update in accepted])
    values = [history.read_tensor(item["reveal"]["digest"], "update") for item in accepted]
    return (2 * (weights @ np.array(values, np.int64)) + sum(weights)) // (2 * sum(weights))


def check_means(history):
    """The mean that is disclosed before finality is the one that the final record implies."""
    digests = {}
    for number, record in history.records.items():
        if record["header"]["accepted_count"]:
            mean = _compute_mean(history, record).astype(np.int16)
            digests[number] = compute_digest(encode_tensors("mean", {"mean": mean}))
    for event, number, digest in history.select_means():
        if number in history.records and not history.records[number]["header"]["abandon_reason"]:
            is_equal = digest == digests.get(number)
            history.check_promise("P2 a disclosed mean is the final one", is_equal, event)
    events = history.select_events(r"/v1/means/\d+")
    history.measurements["downloaded_means"] = Counter(event["path"] for event in events)


def check_model_bytes(history):
    spec = history.spec
    for number, record in history.records.items():
        header, opening = record["header"], record["body"]["opening"]
        adapter, velocity = decode_model(spec, history.read_blob(opening["model"]["digest"])), None
        if header["step"]:
            mean = _compute_mean(history, record)
            momentum, velocity = opening["parameters"]["momentum"], np.zeros_like(mean)
            if opening["velocity"]:
                velocity += history.read_tensor(opening["velocity"]["digest"], "velocity")
            velocity = mean + (momentum * velocity + 500) // 1000
            direction = mean + (momentum * velocity + 500) // 1000
            factor = np.float32(header["step"] / 1000 / 2 ** spec["scale_exponent"])
            adapter = adapter + factor * direction.astype(np.float32)
        data = encode_tensors("model", split_vector(spec, adapter))
        is_equal = data == history.read_blob(header["model"]["digest"])
        history.check_promise("P2 the model's bytes can be recomputed", is_equal, number)
        if velocity is None:
            is_equal = header["velocity"] is None
        else:
            data = encode_tensors("velocity", {"velocity": velocity.astype(np.int32)})
            is_equal = compute_digest(data) == header["velocity"]["digest"]
        history.check_promise("P2 the velocity's bytes can be recomputed", is_equal, number)


def check_batches(history):
    segment, used_indexes = history.genesis["data"], set()
    for number, record in history.records.items():
        for purpose in record["body"]["batches"]:
            batch = history.select_events(f"/v1/rounds/{number}/batches/{purpose}")[0]["response"]
            data, index = base64.b64decode(batch["tokens"]), batch["batch_index"]
            root = compute_merkle_root(data, index, segment["held_out_batch_count"], batch["proof"])
            is_kept = root == segment["held_out_root"] and index not in used_indexes
            history.check_promise("P6 held-out batches are fresh and committed", is_kept, number)
            used_indexes.add(index)


def check_steps(history, model):
    for number, record in history.records.items():
        header, opening = record["header"], record["body"]["opening"]
        if not header["accepted_count"]:
            continue
        losses, batch = dict(header["step_losses"]), history.read_batch(number, "step")
        is_kept = header["step"] == max(
            step for step in losses if not step or losses[step] < losses[0]
        )
        history.check_promise(
            "the largest useful step wins", is_kept, number, header["step"], losses
        )
        for blob, step in [(opening["model"], 0), (header["model"], header["step"])]:
            adapter = decode_model(history.spec, history.read_blob(blob["digest"]))
            error = abs(model.compute_loss(adapter, batch) - losses[step] / 1e9)
            history.check_promise("a recorded loss is right", error < LOSS_TOLERANCE, number, error)
