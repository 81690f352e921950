"""Checks of each final round: its chain, its signed scores, its model and its held-out data."""

import base64
import math
from collections import Counter

import numpy as np
from tokenizers import Tokenizer

from benchmarks.independent import wire
from benchmarks.independent.certification_checks import count_vote_auditors, plan_sample

MAX_EVALUATION_COUNT = 64
MAX_SCORING_EVALUATION_COUNT = 68
INCLUDED_REPLAY_COUNT = 8  # a small pool orders further ones, to replay every update that it merges
ANNOUNCED_BUDGET_SHARE = 0.75  # of `replays_per_validator`
PASSES_PER_REPLAYED_TOKEN = 3  # a backward pass costs two forward passes
MAX_FITTED_VALUE_COUNT = 50_000
STEP_TOLERANCE = 30_000_000  # in 1e-9 nats
REPORT_WIDTH = 7  # a measurement and a row check


def get_model_digests(state):
    return [state[name] and state[name]["digest"] for name in ("model", "velocity")]


def check_chain(history):
    check, previous_digest = history.check_promise, history.pool_id
    states, seeds = {}, set()  # the last final model and velocity of each job
    for number, record in history.records.items():
        header, body, opening = record["header"], record["body"], record["body"]["opening"]
        check("P4", header["previous_digest"] == previous_digest, "headers form a chain", number)
        initial_state = {"model": history.get_job(number)["initial_model"], "velocity": None}
        expected = get_model_digests(states.get(opening["job_number"], initial_state))
        is_continued = get_model_digests(opening) == expected
        check("P4", is_continued, "a round starts from its job's last model and velocity", number)
        states[opening["job_number"]] = header
        is_committed = opening["seed_digest"] == wire.hash_tagged("round-seed", body["seed"])
        is_fresh = is_committed and body["seed"] not in seeds
        check("P1", is_fresh, "the opening commits to a new seed", number)
        seeds.add(body["seed"])
        check(
            "P2",
            header["body_digest"] == wire.hash_tagged("round-body", body),
            "the header covers the body",
            number,
        )
        previous_digest = wire.hash_tagged("round-header", header)
        statement = {"round_number": number, "header_digest": previous_digest}
        message = {"body": statement, "signature": record["signature"]}
        is_signed = wire.is_signed_by(
            history.genesis["pool_key"], "header", history.pool_id, message
        )
        check("P2", is_signed, "the pool signed the header", number)


def collect_signed_rows(history, body):
    """Return {update index: {validator: measurement}} from the validly signed leaf reports."""
    rows = {}
    for leaf in body["evidence"]["leaves"]:
        indexes = leaf["update_indexes"]
        for report in leaf["answers"]["reports"]:
            key, data = report["key"], base64.b64decode(report["body"]["values"])
            is_signed = wire.is_signed_by(key, "report/2", history.pool_id, report)
            if is_signed and key in body["opening"]["validators"]:
                values = np.frombuffer(data, f"<i{len(data) // (REPORT_WIDTH * len(indexes))}")
                for index, row in zip(indexes, values.reshape(-1, REPORT_WIDTH), strict=True):
                    rows.setdefault(index, {})[key] = row[:-2]
    return rows


def check_accepted_updates(history):
    check = history.check_promise
    for number, record in history.records.items():
        body, deadlines = record["body"], record["header"]["deadlines"]
        opening, signed_rows = body["opening"], collect_signed_rows(history, body)
        commit_counts = Counter(update["commit"]["key"] for update in body["updates"])
        for index, update in enumerate(body["updates"]):
            commit, key = update["commit"], update["commit"]["key"]
            check("P3", commit_counts[key] == 1, "a key has one result per round", number, key)
            if update["zero_reason"]:
                check(
                    "P1",
                    not update["weight"] and not update["reward"],
                    "a refused update earns zero",
                    update,
                )
                continue
            scope = history.pool_id, opening["model"]["digest"], key
            is_matching = commit["body"]["commitment"] == wire.hash_tagged(
                "commitment", *scope, update["reveal"]
            )
            is_signed = wire.is_signed_by(key, "commit/2", history.pool_id, commit)
            check("P1", is_matching and is_signed, "the reveal matches a signed commit", update)
            check(
                "P1",
                update["arrival_ms"] <= deadlines["reveal_deadline_ms"],
                "the reveal is timely",
                update,
            )
            rows = list(signed_rows.get(index, {}).values())
            is_scored = len(rows) >= opening["parameters"]["quorum_size"] and (
                np.sort(rows, axis=0)[(len(rows) - 1) // 2].tolist() == update["measurement"]
            )
            check("P1", is_scored, "the measurement is the median of a signed quorum", update)


def is_weighted_mean(served, values):
    """Return whether `served` is a rounded mean of `values`, with any weights."""
    if not values:
        return False
    stride = 1 + len(served) // MAX_FITTED_VALUE_COUNT
    target, columns = served[::stride], np.array([item[::stride] for item in values], float).T
    # Differences to the first update make the weights add up to 1.
    differences, target = columns - columns[:, :1], target - columns[:, 0]
    weights = np.linalg.lstsq(differences, target, rcond=None)[0]
    return np.abs(differences @ weights - target).max() < 1


def check_means(history):
    """A mean may be replaced until finality, by one with other weights of the same updates."""
    statuses = history.list_successes("/v1/status")
    for number, record in history.records.items():
        final_time_s = min(
            item["end_s"]
            for item in statuses
            if history.get_final_round(item["response"]) >= number
        )
        updates = [item for item in record["body"]["updates"] if item["reveal"]]
        spec, mean = history.get_job(number)["model"], compute_mean(history, number)
        value_count = sum(math.prod(item["shape"]) for item in spec["layout"])
        for event in history.list_successes(rf"/v1/means/{number}\?.*"):
            served = wire.decode_mean(history.read_blob({"digest": event["response"]}), value_count)
            if np.array_equal(served, mean) or event["start_s"] >= final_time_s:
                description, is_valid = "a home serves the final mean", np.array_equal(served, mean)
            else:
                blobs = (history.read_blob(item["reveal"]) for item in updates)
                values = [wire.decode_update(spec, blob) for blob in blobs]
                description = "an earlier mean is one of the round's updates"
                is_valid = is_weighted_mean(served, values)
            history.check_promise("means", is_valid, description, number, event)


def compute_mean(history, number):
    """Return the mean of the final weights, or None if no update has weight."""
    spec = history.get_job(number)["model"]
    accepted = [item for item in history.records[number]["body"]["updates"] if item["weight"]]
    if not accepted:
        return None
    weights = np.array([update["weight"] for update in accepted])
    values = [wire.decode_update(spec, history.read_blob(item["reveal"])) for item in accepted]
    return (weights @ np.array(values, np.int64) + weights.sum() // 2) // weights.sum()


def check_models(history):
    check = history.check_promise
    for number, record in history.records.items():
        header, opening = record["header"], record["body"]["opening"]
        data, spec = history.read_blob(opening["model"]), history.get_job(number)["model"]
        if losses := dict(header["step_losses"]):
            limit = min(losses[0], min(losses.values()) + STEP_TOLERANCE)
            expected = max((step for step, loss in losses.items() if loss < limit), default=0)
            is_chosen = header["step"] == expected and bool(header["velocity"]) == bool(expected)
            check("P2", is_chosen, "the largest step near the lowest loss wins", header)
        if header["step"] and (mean := compute_mean(history, number)) is not None:
            momentum, velocity = np.int64(opening["procedure"]["momentum"]), 0
            if opening["velocity"]:
                velocity = wire.decode_tensor(history.read_blob(opening["velocity"]), "velocity")
            velocity = mean + (momentum * velocity + 500) // 1000
            direction = mean + (momentum * velocity + 500) // 1000
            factor = np.float32(header["step"] / 1000 * 2.0 ** -spec["scale_exponent"])
            adapter = wire.decode_model(spec, data) + direction.astype(np.float32) * factor
            data = data[: -adapter.nbytes] + adapter.tobytes()
            published = wire.decode_tensor(history.read_blob(header["velocity"]), "velocity")
            check("P2", np.array_equal(published, velocity), "the velocity is recomputable", number)
        check("P2", data == history.read_blob(header["model"]), "the model is recomputable", number)


def check_batches(history):
    check, rounds = history.check_promise, {}
    for number, record in history.records.items():
        for batch_id in filter(
            None, [*record["body"]["score_batches"], record["body"]["step_batch"]]
        ):
            subject = record["header"]["job_number"], *batch_id
            check("P6", subject not in rounds, "a held-out batch is used once", number)
            rounds[subject] = number
    events = history.list_successes(r"/v1/rounds/\d+/batches/.*")
    for path, batch in {event["path"]: event["response"] for event in events}.items():
        number = int(path.split("/")[3])
        job_number = history.records[number]["header"]["job_number"]
        is_own = rounds.get((job_number, batch["segment_index"], batch["batch_index"])) == number
        check("secrecy", is_own, "a round discloses only its own batches", path)
        segment = history.jobs[job_number]["data"]
        leaf = base64.b64decode(batch["tokens"]), batch["batch_index"]
        root = wire.compute_merkle_root(*leaf, segment["held_out_batch_count"], batch["proof"])
        check("P6", root == segment["held_out_root"], "a batch has a Merkle proof", path)


def check_held_out_overlap(history):
    """Documents share boilerplate, so only text that the source has once is a leak.

    All jobs have one tokenizer. They cut a shared document into other rows, so halves are compared.
    """
    tokenizer = Tokenizer.from_file(str(history.directory / "base-1" / "tokenizer.json"))
    source = (history.directory / "source.txt").read_text("utf-8")

    def encode_tokens(tokens):
        return tokens.astype(np.uint16).tobytes()

    def is_leaked(tokens, public_bytes):
        if encode_tokens(tokens) not in public_bytes:
            return False
        text = tokenizer.decode(tokens.tolist(), skip_special_tokens=False)
        return 0 <= source.find(text) == source.rfind(text)

    blobs = (history.read_blob(job["data"]["training"]) for job in history.jobs.values())
    training_bytes = b"".join(encode_tokens(wire.decode_tensor(item, "tokens")) for item in blobs)
    disclosed_bytes = b""
    for job in history.jobs.values():
        numbers = "|".join(str(item) for item in history.records if history.get_job(item) is job)
        batches = history.list_responses(rf"/v1/rounds/({numbers})/batches/.*")
        rows = {row.tobytes(): row for batch in batches for row in wire.decode_batch(batch)}
        for row in rows.values():
            is_private = not is_leaked(row, training_bytes)
            history.check_promise("secrecy", is_private, "no held-out row is training text", row)
            is_fresh = not any(is_leaked(half, disclosed_bytes) for half in np.array_split(row, 2))
            history.check_promise("secrecy", is_fresh, "no earlier job has disclosed a row", row)
        disclosed_bytes += b"".join(map(encode_tokens, rows.values()))


def count_announced_replays(body):
    """Return a validator's share of the replays that start at the cutoff, before any commit."""
    opening, slot_count = body["opening"], len(body["updates"]) + len(body["idle_slots"])
    validator_count, parameters = len(opening["validators"]), opening["parameters"]
    sample_count, auditor_count = plan_sample(opening)
    vote_size = count_vote_auditors(opening)
    budget = ANNOUNCED_BUDGET_SHARE * parameters["replays_per_validator"] * validator_count
    count = max(min(slot_count * vote_size, budget), min(slot_count, sample_count) * auditor_count)
    return math.ceil(count / validator_count)


def count_possible_replays(body):
    """Return the most replays that the rules can ask of one validator in the round."""
    opening, slot_count = body["opening"], len(body["updates"]) + len(body["idle_slots"])
    budget = opening["parameters"]["replays_per_validator"]
    vote_budget = ANNOUNCED_BUDGET_SHARE * budget * len(opening["validators"])
    key_count = int(vote_budget // count_vote_auditors(opening)) + plan_sample(opening)[0]
    return min(3 * budget, budget + 1 + min(slot_count, key_count))


def count_extra_replay_tokens(history, shard_sizes):
    """Return the work of the replays of `shard_sizes` beyond `INCLUDED_REPLAY_COUNT`."""
    sequence_count = sum(sorted(shard_sizes, reverse=True)[INCLUDED_REPLAY_COUNT:])
    return PASSES_PER_REPLAYED_TOKEN * sequence_count * history.genesis["model"]["sequence_length"]


def compute_token_limit(history, body, key):
    """Return the limit for the validator's signed and logged replays, at most the rules' limit."""
    opening, spec = body["opening"], history.genesis["model"]
    batch_token_count = spec["sequence_length"] * spec["batch_sequence_count"]
    shard_size = opening["procedure"]["shard_sequence_count"]
    extra_count = count_extra_replay_tokens(history, [shard_size] * count_possible_replays(body))
    signed_audits = [
        audit
        for audit in body["evidence"]["audits"]
        if any(report["key"] == key for report in audit["reports"])
    ]
    sizes = [audit["shard"][2] for audit in signed_audits]
    included_count = INCLUDED_REPLAY_COUNT * PASSES_PER_REPLAYED_TOKEN * shard_size
    used_counts = [  # no record has the replay of a key that never revealed
        usage["replay_evaluation_count"] * batch_token_count
        - included_count * spec["sequence_length"]
        for usage in history.events["usage"]
        if (usage["key"], usage["round_number"]) == (key, opening["round_number"])
    ]
    if not used_counts:  # its share of the announced replays replaces the missing row
        own_count = sum(item["round_number"] == opening["round_number"] for item in signed_audits)
        sizes += [shard_size] * (count_announced_replays(body) - own_count)
    used_count = max([count_extra_replay_tokens(history, sizes), *used_counts])
    return MAX_EVALUATION_COUNT * batch_token_count + min(extra_count, used_count)


def check_validators(history):
    check, ejected_keys = history.check_promise, set()
    for number, record in history.records.items():
        for result in record["body"]["validators"]:
            key = result["key"]
            check("validators", key not in ejected_keys, "a slashed key is not drawn", number, key)
            if key not in history.dishonest_keys:
                check(
                    "P5",
                    result["token_count"] <= compute_token_limit(history, record["body"], key),
                    "evaluations are bounded",
                    number,
                    result,
                )
                check(
                    "validators",
                    not result["conviction"] and not result["slashed"],
                    "no honest validator is convicted",
                    number,
                    result,
                )
            elif result["conviction"]:
                check(
                    "validators", not result["reward"], "a conviction forfeits pay", number, result
                )
            if result["slashed"]:
                ejected_keys.add(key)


def check_usage(history):
    """Compare each honest validator's usage.jsonl with the limits in docs/scoring.md."""
    check, batch_size = history.check_promise, history.genesis["model"]["batch_sequence_count"]
    for usage in history.events["usage"]:
        if usage["key"] in history.dishonest_keys or usage["round_number"] not in history.records:
            continue
        opening = history.records[usage["round_number"]]["body"]["opening"]
        scoring_count = usage["evaluation_count"] - usage["replay_evaluation_count"]
        check("P5", scoring_count <= MAX_SCORING_EVALUATION_COUNT, "scoring is bounded", usage)
        replay_count = 3 * opening["parameters"]["replays_per_validator"] + 1
        sequence_count = replay_count * 2 * opening["procedure"]["shard_sequence_count"]
        limit = PASSES_PER_REPLAYED_TOKEN * sequence_count / batch_size
        check("P5", usage["replay_evaluation_count"] <= limit, "replays are bounded", limit, usage)


CHECKS = (
    check_chain,
    check_accepted_updates,
    check_means,
    check_models,
    check_batches,
    check_held_out_overlap,
    check_validators,
    check_usage,
)
