"""What a killed worker leaves in its directory."""

from hearthline.pool.files import create_temporary_file
from hearthline.worker.api import join_pool


async def test_joining_deletes_the_temporary_file_of_a_killed_worker(nodes, tmp_path):
    directory = tmp_path / "worker"
    with create_temporary_file(directory) as path:
        (other_path := directory / ".notes.partial").touch()
        async with join_pool(nodes.urls, directory):
            assert other_path.exists() and not path.exists()
