"""Write an archive of a small pool with final rounds, which later versions must still open.

Run `python -m scripts.write_pool_fixture RELEASE` from the repository root, once per release.
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from hearthline.local.pool import LocalPool
from hearthline.model.corpus.options import CorpusOptions
from tests.support.operations import invoke_json, run_training_round
from tests.support.pools import build_test_parameters, create_tiny_pool

ROUND_COUNT = 3


def write_fixture(output_path: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        pool = create_tiny_pool(
            Path(name, "pool"),
            validator_count=3,
            parameters=build_test_parameters(replays_per_validator=2),  # leaves rewards pending
            data=sorted(Path("src/hearthline").glob("[cp]*/*.py")),
            model_options={"rank": 4, "batch_sequence_count": 16, "shard_sequence_count": 32},
            corpus_options=CorpusOptions(held_out_percent=50, text_unit="file"),
        )
        with LocalPool(pool, Path(name, "logs")) as nodes:
            nodes.start_all()
            run_training_round(pool)
            directory = pool.get_node_directory("reference-0")
            invoke_json("payout-address", nodes.urls[0], "address-0", "--directory", directory)
            for _ in range(ROUND_COUNT - 1):
                last_round = run_training_round(pool).header.round_number
            assert invoke_json("settle", pool.path, "--paid-through-round=0")["is_new"]
            assert invoke_json("status", nodes.urls[0])["status"]["pending_amount"]
        shutil.rmtree(pool.public_directory / "models")  # symbolic links, recreated on demand
        with tarfile.open(output_path, "w:xz") as archive:
            archive.add(pool.path, "pool")
    print(f"{output_path}: {last_round} rounds, {output_path.stat().st_size:,} bytes")


if __name__ == "__main__":
    write_fixture(Path("tests/fixtures", f"pool-{sys.argv[1]}.tar.xz"))
