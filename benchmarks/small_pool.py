"""Compare a live pool that has default settings with plain PEFT, by exact answers and CPU seconds.

peft: one run for each length and rate, with AdamW, warm-up and linear decay.
pool: `init` and `up`, until `--rounds` or `--accuracy` is reached. Unknown options go to `init`.

The pool's seconds cover every role from the first opening on. Neither side counts start-up, tuning
or the test. Importing `hearthline.model` here would pin, and slow, PEFT's kernels.
"""

import argparse
import asyncio
import itertools
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path

import psutil
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer, get_linear_schedule_with_warmup

from benchmarks.cpu_efficiency import COMMAND, measure_cpu_s
from benchmarks.small_pool_tasks import TASKS, generate_chats
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory

IGNORED_LABEL = -100
TEST_BATCH_SIZE = 20


def split_batches(chats, batch_size):
    return [chats[start : start + batch_size] for start in range(0, len(chats), batch_size)]


def encode_chats(tokenizer, chats):
    """Return the padded `input_ids`, and `labels` for each answer and its end token."""
    rows = []
    for *prompt, answer in chats:
        text = tokenizer.apply_chat_template(prompt, add_generation_prompt=True, tokenize=False)
        prompt_ids = tokenizer.encode(text)
        answer_ids = [*tokenizer.encode(answer["content"]), tokenizer.eos_token_id]
        rows.append((prompt_ids + answer_ids, [IGNORED_LABEL] * len(prompt_ids) + answer_ids))
    pad_rows = torch.nn.utils.rnn.pad_sequence
    return {
        name: pad_rows([torch.tensor(row[index]) for row in rows], True, padding)
        for index, (name, padding) in enumerate((("input_ids", 0), ("labels", IGNORED_LABEL)))
    }


@torch.no_grad()
def measure_accuracy(model, tokenizer, chats):
    """Return the share of `chats` whose greedy answer is exact."""
    correct_count = 0
    for batch in split_batches(chats, TEST_BATCH_SIZE):
        inputs = encode_chats(tokenizer, batch)
        labels = inputs["labels"][:, 1:]
        predictions = model(input_ids=inputs["input_ids"]).logits[:, :-1].argmax(-1)
        correct_count += int(((predictions == labels) | (labels == IGNORED_LABEL)).all(1).sum())
    return correct_count / len(chats)


def load_model(name):
    return AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)


def run_peft(arguments, tokenizer, training_chats, test_chats):
    for row_count, rate in itertools.product(arguments.lengths, arguments.rates):
        torch.manual_seed(arguments.seed)
        config = LoraConfig(r=8, lora_alpha=8, target_modules="all-linear")
        model = get_peft_model(load_model(arguments.model), config)
        chats = random.Random(arguments.seed).sample(training_chats, row_count)
        batches = [encode_chats(tokenizer, rows) for rows in split_batches(chats, 8)]
        weights = [item for item in model.parameters() if item.requires_grad]
        optimizer = torch.optim.AdamW(weights, rate)
        schedule = get_linear_schedule_with_warmup(optimizer, len(batches) // 30, len(batches))
        start_s = time.process_time()
        for inputs in batches:
            model(**inputs, use_cache=False).loss.backward()
            torch.nn.utils.clip_grad_norm_(weights, 1)
            optimizer.step()
            schedule.step()
            optimizer.zero_grad()
        cpu_s = time.process_time() - start_s
        accuracy = measure_accuracy(model.eval(), tokenizer, test_chats)
        print(f"{row_count} rows at rate {rate}: {accuracy:.1%} in {cpu_s:.0f} CPU s", flush=True)


def measure_round_accuracy(pool, round_number, model_name, tokenizer, chats):
    directory = pool.path.parent / f"adapter-{round_number}"
    options = (f"--round={round_number}", f"--cache-directory={pool.path.parent / 'cache'}")
    command = [*COMMAND, "export", pool.config.coordinator_urls[0], directory, *options]
    subprocess.run(command, check=True, capture_output=True)
    model = PeftModel.from_pretrained(load_model(model_name), directory)
    return measure_accuracy(model, tokenizer, chats)


def describe_round(record):
    timeline_ms, updates = record.diagnostics.timeline_ms, record.body.updates
    times = ", ".join(
        f"{name} {(timeline_ms[name] - timeline_ms['opened']) / 1000:.0f} s"
        for name in ("commit_deadline", "reveal_deadline", "final")
    )
    sizes = [item.commit.body.sequence_count for item in updates if item.weight]
    vested_count = len({item.key for item in record.body.transfers if item.vested})
    return f"merged {sizes}, step {record.header.step}, vested for {vested_count} keys; {times}"


async def follow_pool(pool, supervisor, arguments, tokenizer, test_chats):
    async with connect_operator(pool, timeout_s=300) as connection:
        coordinator = connection.coordinator
        status = await coordinator.get_status()
        while status.phase != "commit":
            status = await coordinator.get_status(status.version)
        start_cpu_s, reports = measure_cpu_s(pool, supervisor), asyncio.Queue()

        async def record_rounds():
            for number in range(1, arguments.rounds + 1):
                await coordinator.get_header(number, wait=True)
                cpu_s = measure_cpu_s(pool, supervisor) - start_cpu_s
                reports.put_nowait((number, cpu_s, await coordinator.get_record(number)))

        async with asyncio.TaskGroup() as tasks:
            recording = tasks.create_task(record_rounds())
            for _ in range(arguments.rounds):
                number, cpu_s, record = await reports.get()
                inputs = (pool, number, arguments.model, tokenizer, test_chats)
                accuracy = await asyncio.to_thread(measure_round_accuracy, *inputs)
                roles = ", ".join(f"{role} {seconds:.0f}" for role, seconds in cpu_s.most_common())
                print(f"round {number}: {accuracy:.1%} in {cpu_s.total():.0f} CPU s ({roles})")
                print(f"  {describe_round(record)}", flush=True)
                if accuracy >= arguments.accuracy:
                    break
            recording.cancel()
    subprocess.run([*COMMAND, "verify", pool.config.coordinator_urls[0], "--first-round=1"])


def run_pool(arguments, init_options, tokenizer, training_chats, test_chats):
    with tempfile.TemporaryDirectory() as name:
        path, data_path = Path(name) / "pool", Path(name) / "chats.jsonl"
        data_path.write_text("\n".join(json.dumps({"messages": chat}) for chat in training_chats))
        options = (f"--model={arguments.model}", f"--data={data_path}", *init_options)
        subprocess.run([*COMMAND, "init", path, *options], check=True)
        up_command = [*COMMAND, "up", path, f"--workers={arguments.workers - 3}"]
        with psutil.Popen(up_command, stdout=subprocess.DEVNULL) as supervisor:
            try:
                pool = PoolDirectory(path)
                asyncio.run(follow_pool(pool, supervisor, arguments, tokenizer, test_chats))
            finally:
                supervisor.terminate()


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("side", choices=("peft", "pool"))
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--rows", type=int, default=4000)
    parser.add_argument("--test-rows", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lengths", type=int, nargs="+", default=[256, 512])
    parser.add_argument("--rates", type=float, nargs="+", default=[1e-3, 3e-3, 6e-3])
    parser.add_argument("--workers", type=int, default=4, help="with the 3 reference workers")
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--accuracy", type=float, default=1.0)
    arguments, init_options = parser.parse_known_args()
    torch.set_num_threads(1)
    tokenizer = AutoTokenizer.from_pretrained(arguments.model)
    chats = generate_chats(arguments.task, arguments.rows + arguments.test_rows, arguments.seed)
    inputs = (tokenizer, chats[arguments.test_rows :], chats[: arguments.test_rows])
    if arguments.side == "peft":
        run_peft(arguments, *inputs)
    else:
        run_pool(arguments, init_options, *inputs)


if __name__ == "__main__":
    main()
