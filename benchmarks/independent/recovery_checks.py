"""Checks of restores, jobs and the operator's commands, and the summary of each episode."""

import re

from benchmarks.independent import wire

ARCHIVE_DELAY_S = 10  # a restore keeps every round that was final this much earlier
MAX_SKIPPED_ROUND_COUNT = 2


def check_restores(history):
    check = history.check_promise
    restores = [item for item in history.events["command"] if item["name"] == "restore"]
    restores = [item for item in restores if not item["exit_code"]]
    numbers = sorted([*history.records, *history.lost_rounds])
    is_complete = numbers == list(range(1, len(numbers) + 1))
    check("P4", is_complete, "each round is either final or lost", numbers)
    is_expected = len(history.lost_ranges) == len(restores)
    check("P3", is_expected, "exactly the restores lose rounds", history.lost_ranges)
    for restore, (first, last) in zip(restores, history.lost_ranges, strict=False):
        events = [item for item in history.lost_events if first <= item["lost_round"] <= last]
        final_times_s = {}
        for event in (item for item in events if item.get("status") == 200):
            if re.match("/v1/(status|rounds|commits|reservations)", event["path"]):
                is_earlier = event["start_s"] < restore["end_s"]
                check("restore", is_earlier, "a lost round is never served again", event)
            if event["path"] == "/v1/status":
                status = event["response"]
                number = status["round_number"] - (status["phase"] != "final")
                if number >= first:
                    final_times_s.setdefault(number, event["end_s"])
        for number, time_s in final_times_s.items():
            age_s = restore["loss_s"] - time_s
            check("restore", age_s < ARCHIVE_DELAY_S, "an old final round is kept", number, age_s)
        is_short = last - first + 1 <= MAX_SKIPPED_ROUND_COUNT + len(final_times_s)
        check("restore", is_short, "few round numbers are skipped", first, last)
    statuses = [
        item
        for item in history.events["request"] + history.lost_events
        if (item.get("path"), item.get("status")) == ("/v1/status", 200)
    ]
    for restore in restores:
        versions = {False: [], True: []}
        for event in statuses:
            versions[event["end_s"] > restore["end_s"]].append(event["response"]["version"])
        is_higher = max(versions[False]) < min(versions[True])
        check("restore", is_higher, "a restored pool has a higher version", restore["loss_s"])


def check_lost_batches(history):
    """A batch that a lost round has disclosed is public."""
    batches = history.list_responses(r"/v1/rounds/\d+/batches/.*")
    used_tokens = {batch["tokens"] for batch in batches}
    for event in history.lost_events:
        if event.get("status") == 200 and "/batches/" in event["path"]:
            is_unused = event["response"]["tokens"] not in used_tokens
            history.check_promise("restore", is_unused, "a lost batch is skipped", event["path"])


def check_jobs(history):
    check, previous_number = history.check_promise, 1
    for number, record in history.records.items():
        opening = record["body"]["opening"]
        job_number, job = opening["job_number"], history.get_job(number)
        digest = wire.hash_tagged("job", job) if job_number > 1 else None
        is_named = (digest, job_number) == (opening["job_digest"], record["header"]["job_number"])
        check("jobs", is_named, "the opening has the digest of its job", number)
        has_data = opening["data"][0]["held_out_root"] == job["data"]["held_out_root"]
        check("jobs", has_data, "a round has the data of its job", number)
        check("jobs", job_number >= previous_number, "no job is resumed", number)
        previous_number = job_number
    commands = [item for item in history.events["command"] if item["name"] == "start-job"]
    expected = max((item["job_number"] for item in commands), default=1)
    check("jobs", previous_number == expected, "a repeated command starts one job", expected)


def check_acknowledgements(history):
    """Each read that starts after an acknowledged change reflects it, even after a restore."""
    check, address_times_s = history.check_promise, {}
    for event in history.list_successes("/v1/payout-addresses"):
        address_times_s.setdefault(event["message"]["key"], event["end_s"])
    for event in history.list_successes(r"/v1/accounts/\w+"):
        if event["start_s"] > address_times_s.get(event["response"]["key"], float("inf")):
            check("P3", event["response"]["payout_address"], "a payout address is kept", event)
    vetted_keys = {key for item in history.records.values() for key in item["body"]["vetted_keys"]}
    for command in (item for item in history.events["command"] if not item["exit_code"]):
        if "vetted_keys" in command:
            check("P3", vetted_keys >= set(command["vetted_keys"]), "a vetting is kept", command)
        for event in history.list_successes("/v1/status") if "job_number" in command else ():
            if event["start_s"] > command["end_s"]:
                is_kept = event["response"]["next_job_number"] >= command["job_number"]
                check("jobs", is_kept, "an acknowledged job is kept", event)


def list_episode_records(history, episode):
    numbers = range(episode["first_round"], episode["last_round"] + 1)
    return [history.records[number] for number in numbers if number in history.records]


def check_episodes(history):
    for episode in (item for item in history.events["episode"] if item["fault"] != "total-loss"):
        for header in (record["header"] for record in list_episode_records(history, episode)):
            history.check_promise(
                "deadlines",
                not header["extensions"],
                "a minority moves no deadline",
                episode["description"],
                header["round_number"],
                header["extensions"],
            )


def summarize_episodes(history):
    """Return one line per episode, which shows whether its event occurred during its fault."""
    lines = []
    for episode in history.events["episode"]:
        headers = [record["header"] for record in list_episode_records(history, episode)]
        rounds = (
            f"{item['round_number']} (job {item['job_number']}, {item['fallback_reason']})"
            for item in headers
        )
        duration_s = episode["end_s"] - episode["start_s"]
        name = f"{episode['fault']}:{episode['event']}"
        lines.append(f"{name}, {episode['description']}, {duration_s:.0f} s: {', '.join(rounds)}")
    return lines


CHECKS = (check_restores, check_lost_batches, check_jobs, check_acknowledgements, check_episodes)
