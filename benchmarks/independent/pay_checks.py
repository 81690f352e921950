"""P6, judged by each worker's class and by losses that PEFT computes."""

from collections import Counter, defaultdict

import numpy as np
from behaviors import CLASSES
from wire import decode_model

HARM_SEQUENCE_COUNT = 256
HARM_FACTOR = 2  # poison raises the loss this many times as much as the worst honest update
HARM_STANDARD_ERRORS = 3
MAX_CREDIT_ERROR_FACTOR = 1.5
UNPAYABLE_CLASSES = {
    "invalid": "P1 invalid submissions earn nothing",
    "noise": "P6 noise earns nothing",
    "copy": "P6 copies earn nothing",
    "disguised copy": "P6 disguised copies earn nothing",
    "poison": "P6 poison earns nothing",
}


class RoundLosses:
    """The effect of single updates on the model that one round started from."""

    def __init__(self, history, model, record, harm_tokens):
        self._history, self._model, self._harm_tokens = history, model, harm_tokens
        data = history.read_blob(record["body"]["opening"]["model"]["digest"])
        self._adapter = decode_model(history.spec, data)
        self._beta = record["body"]["challenge"]["rules"]["beta"] / 1e6
        self._batch = history.read_batch(record["header"]["round_number"], "score")
        self._initial_loss = model.compute_loss(self._adapter, self._batch)
        self._gradient = model.compute_gradient(self._adapter, self._batch)
        self._initial_harm_losses = model.predict_tokens(self._adapter, harm_tokens)[0]

    def _read_values(self, update):
        values = self._history.read_tensor(update["reveal"]["digest"], "update")
        return values / 2 ** self._history.spec["scale_exponent"]

    def compute_gain(self, update):
        return -self._gradient @ self._read_values(update)

    def compute_score(self, update):
        adapter = self._adapter + self._beta * self._read_values(update)
        return self._initial_loss - self._model.compute_loss(adapter, self._batch)

    def compute_increase(self, update):
        """Return the loss increase at the full step, and its standard error."""
        adapter = self._adapter + self._read_values(update)
        losses = self._model.predict_tokens(adapter, self._harm_tokens)[0]
        increases = (losses - self._initial_harm_losses).numpy()
        return float(increases.mean()), float(increases.std() / len(increases) ** 0.5)


def _classify_updates(history, losses, updates):
    """Return (class, evidence) of each update. Measured harm makes an original update poison."""
    classes = [CLASSES[history.get_behavior(update)] for update in updates]
    increases = {
        index: losses.compute_increase(update)
        for index, update in enumerate(updates)
        if update["reveal"] and classes[index] in ("honest", "original")
    }
    honest_increases = [value for i, (value, _) in increases.items() if classes[i] == "honest"]
    worst_increase, evidence = max(honest_increases, default=0), [""] * len(updates)
    for index, (increase, error) in increases.items():
        evidence[index] = f"loss {increase:+.4f} +- {error:.4f}, worst honest {worst_increase:+.4f}"
        if increase - HARM_STANDARD_ERRORS * error > HARM_FACTOR * max(0, worst_increase):
            classes[index] = "poison"
    return zip(classes, evidence, strict=True)


def _check_credit(history, losses, rules, update, context):
    """Check a paid update against PEFT, and return its credit over its exact score."""
    score, gain = losses.compute_score(update) * 1e9, losses.compute_gain(update) * 1e9
    history.check_promise("P6 a paid update lowers held-out loss", score > 0, *context, score)
    error = abs(update["measurement"][2] - min(gain, rules["max_gain"]))
    is_kept = error <= rules["tolerance"][2]
    history.check_promise("a recorded gain is within the tolerance", is_kept, *context, gain)
    share = update["commit"]["body"]["sequence_count"] / rules["shard_sequence_count"]
    ratio = update["credit"] / min(score, rules["max_credit"] * share * (1 + 2 * share) / 3)
    is_kept = 1 / MAX_CREDIT_ERROR_FACTOR <= ratio <= MAX_CREDIT_ERROR_FACTOR
    history.check_promise("P6 credit follows the loss reduction", is_kept, *context, ratio)
    return ratio


def check_pay(history, model):
    check_promise, outcomes, ratios = history.check_promise, defaultdict(Counter), []
    records = {n: item for n, item in history.records.items() if item["header"]["accepted_count"]}
    # No update is scored on a step batch.
    step_tokens = np.concatenate([history.read_batch(number, "step") for number in records])
    harm_tokens = np.random.default_rng(0).permutation(step_tokens)[:HARM_SEQUENCE_COUNT]
    for number, record in history.records.items():
        updates, rules = record["body"]["updates"], record["body"]["challenge"]["rules"]
        if record["header"]["abandon_reason"] or not record["header"]["reveal_count"]:
            continue
        losses = RoundLosses(history, model, record, harm_tokens)
        classes = _classify_updates(history, losses, updates)
        for update, (class_name, evidence) in zip(updates, classes, strict=True):
            behavior, reason = history.get_behavior(update), update["zero_reason"]
            context = number, behavior, reason, evidence, update["measurement"]
            outcomes[f"{class_name}: {behavior}"][reason or "paid"] += 1
            if update["credit"]:
                ratios.append(_check_credit(history, losses, rules, update, context))
            if class_name in UNPAYABLE_CLASSES:
                check_promise(UNPAYABLE_CLASSES[class_name], not update["credit"], *context)
            elif class_name == "honest" and update["reveal"]:
                is_kept = reason != "duplicate"
                check_promise("P6 separately trained updates are no duplicates", is_kept, *context)
                is_kept = not reason or losses.compute_score(update) * 1e9 < rules["min_score"]
                check_promise("P6 a useful honest update is paid", is_kept, *context)
    history.measurements["outcomes"] = {key: dict(outcomes[key]) for key in sorted(outcomes)}
    quantiles = np.quantile(ratios, [0, 0.5, 1]).round(3).tolist()
    history.measurements["credit_over_exact_score_min_median_max"] = quantiles
