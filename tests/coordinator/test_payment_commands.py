"""`settle --exec` starts a payment again only after the operator has said that it failed."""

import asyncio
import fcntl
import json
import os
import signal
import subprocess
import sys

import pytest

from hearthline.pool.settlement_files import get_settlement_path
from hearthline.protocol.errors import HearthlineError
from tests.coordinator.test_settlements import set_addresses
from tests.support.operations import invoke_json


class Bank:
    """Provides a payment command that logs each settlement for which it runs."""

    def __init__(self, cluster, directory):
        self.pool, self.log_path = cluster.pool, directory / "payments.log"
        self.log_path.touch()

    def build_option(self, ending='echo "id-$HEARTHLINE_SETTLEMENT"'):
        check = 'grep -q "$HEARTHLINE_ROOT" "$HEARTHLINE_CSV_FILE" "$HEARTHLINE_JSON_FILE"'
        return f'--exec={check} && echo "$HEARTHLINE_SETTLEMENT" | tee -a {self.log_path}; {ending}'

    def list_payments(self):
        return list(map(int, self.log_path.read_text().split()))

    async def settle_pool(self, *options):
        return await asyncio.to_thread(invoke_json, "settle", self.pool.path, *options)

    async def wait_for_command(self, number):
        with get_settlement_path(self.pool, number).with_suffix(".output").open() as file:
            await asyncio.to_thread(fcntl.flock, file, fcntl.LOCK_EX)
            return file.read()

    async def expect_refusal(self, message, *options):
        with pytest.raises(HearthlineError, match=message):
            await self.settle_pool(*options)


@pytest.fixture
async def bank(cluster, tmp_path):
    await set_addresses(cluster, cluster.validator_keys)
    await cluster.run_round()
    return Bank(cluster, tmp_path)


async def test_killed_payment_is_not_repeated(cluster, bank):
    command = [sys.executable, "-m", "hearthline", "settle", cluster.pool.path]
    process = await asyncio.to_thread(
        subprocess.run, [*command, bank.build_option("kill -9 $PPID")]
    )
    assert process.returncode == -signal.SIGKILL
    await bank.wait_for_command(1)
    await cluster.run_round()
    for options in ([], [bank.build_option()], [bank.build_option(), "--retry=1-0"]):
        await bank.expect_refusal(r"settlement 1 .* may have been paid.*--retry 1-1", *options)
    assert (await bank.settle_pool("--transfer-id=found"))["transfer_id"] == "found"
    await bank.expect_refusal("no settlement awaits", "--transfer-id=found")
    result = await bank.settle_pool(bank.build_option())
    assert (result["settlement"]["number"], result["transfer_id"]) == (2, "id-2")
    assert (await bank.settle_pool(bank.build_option()))["settlement"] is None
    assert bank.list_payments() == [1, 2]

    path = get_settlement_path(cluster.pool, 2)
    path.with_suffix(".unreported").touch()  # as if the command had ended before its output
    await bank.expect_refusal("already has the transfer ID", "--transfer-id=other")
    assert (await bank.settle_pool(bank.build_option()))["transfer_id"] == "id-2"
    assert json.loads(path.with_suffix(".transfer").read_text())["transfer_id"] == "id-2"
    for name in path.parent.iterdir():  # as in another directory, or a restored one
        name.unlink()
    await bank.expect_refusal("--retry 2-0", bank.build_option())
    assert bank.list_payments() == [1, 2]


async def test_payment_that_outlives_settle_blocks_a_retry(bank, tmp_path):
    os.mkfifo(fifo_path := tmp_path / "fifo")
    payment = bank.build_option().removeprefix("--exec=")
    option = f"--exec=kill $PPID; read line < {fifo_path}; {payment}"
    command = [sys.executable, "-m", "hearthline", "settle", bank.pool.path, option]
    with fifo_path.open("r+b", buffering=0) as fifo:
        try:
            await asyncio.to_thread(subprocess.run, command)
            for options in ([], [bank.build_option(), "--retry=1-1"]):
                await bank.expect_refusal("still running, and may yet pay", *options)
        finally:
            fifo.write(b"\n")
        assert (await bank.wait_for_command(1)).endswith("id-1\n")
    assert (await bank.settle_pool("--transfer-id=id-1"))["transfer_id"] == "id-1"
    assert bank.list_payments() == [1]


async def test_each_retry_needs_its_own_confirmation(cluster, bank):
    failure = bank.build_option("exit 3")
    await bank.expect_refusal("exit code 3.*--retry 1-1", failure)
    await bank.expect_refusal("exit code 3.*--retry 1-2", failure, "--retry=1-1")
    await bank.expect_refusal("an earlier command.*--retry 1-2", failure, "--retry=1-1")
    await bank.expect_refusal("printable characters.*--retry 1-3", "--exec=true", "--retry=1-2")
    assert (await bank.settle_pool(bank.build_option(), "--retry=1-3"))["transfer_id"] == "id-1"
    await cluster.run_round()
    await bank.expect_refusal("no settlement awaits", bank.build_option(), "--retry=1-3")
    await bank.expect_refusal("is that of settlement-0001", bank.build_option("echo id-1"))
    await bank.expect_refusal("is that of settlement-0001", "--transfer-id=id-1")
    assert bank.list_payments() == [1, 1, 1, 2]


@pytest.mark.parametrize("template", ["{} | cat", "{} > {}; tail -n 1 {}"])
async def test_failure_of_any_program_leaves_the_payment_open(bank, tmp_path, template):
    command = template.format("sh -c 'echo sending; exit 3'", *[tmp_path / "output"] * 2)
    await bank.expect_refusal("exit code 3.*--retry 1-1", f"--exec={command}")
    assert (await bank.settle_pool(bank.build_option(), "--retry=1-1"))["transfer_id"] == "id-1"


async def test_failure_in_a_substitution_leaves_the_payment_open(bank):
    await bank.expect_refusal("exit code 1.*--retry 1-1", '--exec=echo "id-$(false)"')


async def test_concurrent_commands_pay_once(bank):
    command = [sys.executable, "-m", "hearthline", "settle", bank.pool.path, bank.build_option()]
    await asyncio.gather(
        *(asyncio.to_thread(subprocess.run, command, check=True) for _ in range(3))
    )
    assert bank.list_payments() == [1]
