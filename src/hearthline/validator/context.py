"""What a validator keeps from round to round."""

from dataclasses import dataclass
from pathlib import Path

from nacl.signing import SigningKey

from hearthline.client.assets import AssetCache
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.records import PoolInfo
from hearthline.validator.threads import ModelThreads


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
    threads: ModelThreads
