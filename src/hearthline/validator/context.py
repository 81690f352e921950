"""What a validator keeps from round to round of one job."""

import asyncio
from dataclasses import dataclass, field
from pathlib import Path

from nacl.signing import SigningKey

from hearthline.client.assets import AssetCache
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.genesis import Job
from hearthline.protocol.records import PoolInfo
from hearthline.validator.jobs import JobLoader
from hearthline.validator.threads import ModelThreads


@dataclass(frozen=True)
class ValidatorContext:
    """A validator's identity, clients and model."""

    pool: PoolInfo
    job: Job
    signing_key: SigningKey
    key: PublicKey
    directory: Path
    coordinator: CoordinatorClient
    storage: StorageClient
    assets: AssetCache
    threads: ModelThreads
    loader: JobLoader
    model_losses: dict[Digest, int] = field(default_factory=dict)  # on the evaluation set
    # Locked from a round's opening until its workers have had time to download the mean.
    round_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
