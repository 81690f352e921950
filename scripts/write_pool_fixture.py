"""Write an archive of a small pool with final rounds, which later versions must still open.

Run `python -m scripts.write_pool_fixture` from the repository root, once per release.
"""

import shutil
import tarfile
import tempfile
from importlib.metadata import version
from pathlib import Path

from msgspec.structs import replace

from hearthline.local.pool import LocalPool
from hearthline.model.corpus.options import CorpusOptions
from hearthline.model.presets import PRESETS
from tests.support.operations import invoke_command, invoke_json, run_training_round
from tests.support.pools import create_tiny_pool

ROUND_COUNT = 3
OUTPUT_PATH = Path("tests/fixtures", f"pool-{version('hearthline')}.tar.xz")


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        pool = create_tiny_pool(
            Path(name, "pool"),
            validator_count=3,
            data=sorted(Path("src/hearthline").glob("[cp]*/*.py")),
            model_options=replace(PRESETS["tiny"], rank=8),
            corpus_options=CorpusOptions(held_out_percent=50),
        )
        with LocalPool(pool, Path(name, "logs")) as nodes:
            nodes.start_all()
            run_training_round(pool)
            directory = pool.get_node_directory("reference-0")
            invoke_json("payout-address", nodes.urls[0], "address-0", "--directory", directory)
            for _ in range(ROUND_COUNT - 1):
                last_round = run_training_round(pool).header.round_number
            options = ["--first-round=1", f"--last-round={last_round}"]
            invoke_command(
                "settlement", nodes.urls[0], *options, "--output", pool.path / "paid.json"
            )
        shutil.rmtree(pool.public_directory / "models")  # symbolic links, recreated on demand
        OUTPUT_PATH.parent.mkdir(exist_ok=True)
        with tarfile.open(OUTPUT_PATH, "w:xz") as archive:
            archive.add(pool.path, "pool")
    print(f"{OUTPUT_PATH}: {last_round} rounds, {OUTPUT_PATH.stat().st_size:,} bytes")


if __name__ == "__main__":
    main()
