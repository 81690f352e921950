"""What a validator keeps from round to round."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from nacl.signing import SigningKey

from hearthline.client.assets import AssetCache
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.model.network import Network
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.records import PoolInfo

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")


@dataclass(frozen=True)
class ValidatorContext:
    """A validator's identity, clients and model."""

    pool: PoolInfo
    signing_key: SigningKey
    key: PublicKey
    directory: Path
    coordinator: CoordinatorClient
    storage: StorageClient
    assets: AssetCache
    network: Network
    model_thread: ThreadPoolExecutor

    async def run_model(
        self, function: Callable[[*ArgumentTs], ResultT], *arguments: *ArgumentTs
    ) -> ResultT:
        """Run `function` on the only thread that may use `network`."""
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self.model_thread, function, *arguments)
