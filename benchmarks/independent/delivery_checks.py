"""Checks of streams, home nodes, and reveals near the send-by time and the deadline."""

from benchmarks.independent.wire import is_signed_by

TRANSIT_MS = 150  # allowed for one byte, from the client's event loop to the node's kernel


def check_streams(history):
    check, first_items = history.check_promise, {}
    for event in history.events["feed"]:
        number = event["round_number"]
        updates = history.records[number]["body"]["updates"]
        for index, item in enumerate(event["items"], event["cursor"]):
            is_equal = first_items.setdefault((number, index), item) == item
            check("streams", is_equal, "a cursor names one event everywhere", event["url"], item)
            if item["type"] == "UpdateRevealed":
                reveal = updates[item["update_index"]]["reveal"] or {}
                is_recorded = reveal.get("digest") == item["blob"]["digest"]
                check("streams", is_recorded, "a streamed reveal is in the record", number, item)
    for event in history.events["streamed-header"]:
        is_final = event["header"] == history.records[event["round_number"]]["header"]
        check("streams", is_final, "a streamed header is final", event)


def check_publications(history):
    check, signer = history.check_promise, history.genesis["pool_key"]
    for event in history.list_successes(r"/v1/publication\?.*"):
        if not (message := event["response"]["publication"]):
            continue
        is_signed = is_signed_by(signer, "publication", history.pool_id, message)
        check("homes", is_signed, "the pool signed the publication", event)
        status, header, opening = map(message["body"].get, ("status", "header", "opening"))
        number = history.get_final_round(status)
        is_final = header == history.records.get(number, {}).get("header")
        check("P2", is_final, "a home serves the last final header", event)
        is_ordered = not opening or history.get_previous_round(opening["round_number"]) == number
        check("P4", is_ordered, "an opening comes with the previous header", event)
        if "worker_key" in event and (worker := event["response"]["worker"]):
            expected = history.results.get((event["round_number"], event["worker_key"]))
            check("homes", worker["result"] == expected, "a home serves the recorded result", event)


def check_declarations(history):
    """Nodes delete the declarations of a final round, so only reads of an open one count."""
    statuses = sorted(history.list_successes("/v1/status"), key=lambda event: event["start_s"])
    open_until_s = {
        event["response"]["round_number"]: event["start_s"]
        for event in statuses
        if event["response"]["phase"] != "final"
    }
    for event in history.events["declarations"]:
        if event["start_s"] < open_until_s.get(event["round_number"], 0):
            history.check_promise("homes", event["is_readable"], "declarations survive", event)


def check_uploads(history):
    check = history.check_promise
    faults = {event["round_number"]: event["fault"] for event in history.events["fault"]}
    for event in history.events["upload"]:
        number = event["round_number"]
        result, fault = history.results.get((number, event["key"]), {}), faults.get(number, {})
        deadlines = history.records[number]["header"]["deadlines"]
        is_recorded = bool(result.get("reveal"))
        if event["behavior"] != "straggler":
            if event["max_time_ms"] <= deadlines["send_by_ms"]:
                is_accepted = is_recorded and event["code"] is None
                check("send-by", is_accepted, "a reveal begun by send-by counts", event, fault)
        elif fault.get("keeps_stragglers"):
            is_timely = event["max_time_ms"] + TRANSIT_MS <= deadlines["reveal_deadline_ms"]
            check("seal", is_recorded or not is_timely, "a timely straggler counts", event, fault)
        if is_recorded:
            is_bound = event["min_time_ms"] <= result["arrival_ms"]
            check("P1", is_bound, "no stamp precedes the last byte", result["arrival_ms"], event)
            check("seal", event["code"] != "reveal_late", "a refusal as late is final", event)
    for (number, _), result in history.results.items():
        deadline_ms = history.records[number]["header"]["deadlines"]["reveal_deadline_ms"]
        if result["reveal"]:
            is_scored = result["arrival_ms"] <= deadline_ms and result["measurement"]
            check("seal", is_scored, "a recorded reveal is timely and scored", result)
    for number, fault in faults.items():
        if fault["is_minority"] and faults.get(number - 1, fault)["is_minority"]:
            extensions = history.records[number]["header"]["extensions"]
            check("deadlines", not extensions, "a minority moves no deadline", fault, extensions)


def summarize_rounds(history):
    """Return one line per round with its fault, counts, and seconds from deadline to finality."""
    faults = {event["round_number"]: event["fault"] for event in history.events["fault"]}
    statuses, lines = history.list_successes("/v1/status"), []
    for number, record in history.records.items():
        header, open_times_s, final_times_s = record["header"], [], []
        for event in statuses:
            status = event["response"]
            if status["round_number"] - (status["phase"] != "final") >= number:
                final_times_s.append(event["end_s"])
            elif (left_ms := header["deadlines"]["reveal_deadline_ms"] - status["now_ms"]) >= 0:
                open_times_s.append(event["end_s"] + left_ms / 1000)
        counts = "/".join(str(header[f"{name}_count"]) for name in ("commit", "reveal", "accepted"))
        line = f"{number}: {counts} committed/revealed/accepted, +{header['extension_ms']} ms"
        if header["fallback_reason"]:
            line += f", fallback for {header['fallback_reason']}"
        if open_times_s:
            line += f", final after {min(final_times_s) - open_times_s[-1]:.1f} s"
        if fault := faults.get(number):
            line += f"; {fault['kind']} of {len(fault['names'])} nodes at {fault['deadline_name']}"
        lines.append(line)
    return lines


CHECKS = (check_streams, check_publications, check_declarations, check_uploads)
