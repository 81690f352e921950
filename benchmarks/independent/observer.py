"""Reads from each node without failover, so that a stale one cannot hide."""

import asyncio
import random

from wire import PHASES, decode_mean

POLL_INTERVAL_S = 0.15
MEAN_WAIT_MS = 3000


class Observer:
    def __init__(self, recorder, worker_keys):
        self._recorder, self._worker_keys = recorder, worker_keys
        self.validator_keys = []
        self.position = (0, PHASES.index("final"))
        self.means = {}  # by round number

    def _choose_path(self):
        keys, (number, phase_index) = self._worker_keys, self.position
        key = random.choices(keys, [4.0**-index for index in range(len(keys))])[0]
        recent_round = f"/v1/rounds/{max(1, number - random.randrange(2))}"
        paths = [f"/v1/accounts/{key}", recent_round, f"{recent_round}/updates/{key}"]
        if PHASES[phase_index] == "commit" and self.validator_keys:
            feed = f"feeds/{random.choice(self.validator_keys)}"
            secret = random.choice(["challenge", "batches/score", "batches/step", feed])
            paths.append(f"/v1/rounds/{number + (random.random() < 0.2)}/{secret}")
        return random.choice(["/v1/status", random.choice(paths)])

    async def poll_coordinator(self, url):
        while True:
            event = await self._recorder.send_request(url, self._choose_path())
            if event["status"] == 200 and event["path"] == "/v1/status":
                status = event["response"]
                position = status["round_number"], PHASES.index(status["phase"])
                self.position = max(self.position, position)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def poll_mean(self, url, number):
        """Ask the storage node `url` for the mean of round `number` until the round is final."""
        path, query = f"/v1/means/{number}", {"wait_ms": MEAN_WAIT_MS}
        while self.position < (number, PHASES.index("final")):
            event = await self._recorder.send_request(url, path, query=query)
            if event["status"] == 200:
                data = (self._recorder.blob_directory / event["response"]).read_bytes()
                self.means[number] = decode_mean(data)
                return
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_for_mean(self, number):
        """Return the mean of round `number`, or None if the round ends before it is disclosed."""
        while number not in self.means and self.position < (number, PHASES.index("final")):
            await asyncio.sleep(POLL_INTERVAL_S / 10)
        return self.means.get(number)

    async def wait_for_phase(self, number, phase):
        while self.position < (number, PHASES.index(phase)):
            await asyncio.sleep(POLL_INTERVAL_S)
