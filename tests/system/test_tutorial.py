"""Runs the commands of docs/tutorial.md, with the tiny model and short rounds."""

import csv
import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from transformers import AutoModelForCausalLM

from tests.operations.test_watch import TEMPLATE
from tests.support.ports import find_free_url

ROOT = Path(__file__).parents[2]
TINY_OPTIONS = (
    "tiny --chat-template chat.jinja --shard-sequence-count 16 "
    "--learning-rate 0.003 --set early_close_ms=3000"
)


def test_tutorial_ends_with_an_evaluated_model_and_a_settlement(tmp_path):
    text = (ROOT / "docs/tutorial.md").read_text()
    script = "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL))
    substitutions = {
        "HuggingFaceTB/SmolLM2-135M-Instruct": TINY_OPTIONS,
        "--rounds 6": "--rounds 2",
        "http://127.0.0.1:7400": find_free_url(5),
        "http://127.0.0.1:7500": find_free_url(),
        "benchmarks/": f"{ROOT}/benchmarks/",
    }
    for old, new in substitutions.items():
        assert script.count(old) == 1, old
        script = script.replace(old, new)
    (tmp_path / "chat.jinja").write_text(TEMPLATE)
    environment = os.environ | {
        "PATH": os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]]),
        "XDG_CACHE_HOME": str(tmp_path / "cache"),
    }
    with subprocess.Popen(
        ["bash", "-ec", f"{script}wait $!"],
        cwd=tmp_path,
        env=environment,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as shell:
        try:
            output = shell.communicate(timeout=900)[0]
        finally:
            with suppress(ProcessLookupError):  # `up` outlives a failed script
                os.killpg(shell.pid, signal.SIGTERM)
    assert shell.returncode == 0, output

    assert "exact match" in output and "Round 2: verified" in output
    AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    with (tmp_path / "pool/settlements/settlement-0001.csv").open() as file:
        payments = {row["address"]: row for row in csv.DictReader(file)}
    assert payments.keys() <= {"alice", "bob"}  # a test can defer the worker's pay
    assert int(payments["bob"]["amount"]) > 0 and payments["bob"]["reward_unit"] == "credits"
