"""Uploads an export to a model repository of the Hugging Face Hub."""

import re
from collections.abc import Collection
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from huggingface_hub import CommitOperationAdd, CommitOperationDelete, HfApi

from hearthline.model.hub import access_hub
from hearthline.protocol.errors import HearthlineError

_MARKER_FILE = ".hearthline"  # a heading, and then the name of each file of the last push
# The marker of release 0.5.0 lists no file. Its export had these names, or those of the new one.
_UNLISTED_PATTERN = re.compile(
    r"README\.md|merges\.txt|chat_template\.jinja|(adapter_model|model(-\d+-of-\d+)?)\.safetensors"
    r"|(tokenizer|spiece|sentencepiece\.bpe)\.model|.*\.tiktoken|((adapter_|generation_|tokenizer_)?"
    r"config|model\.safetensors\.index|tokenizer|vocab|added_tokens|special_tokens_map)\.json"
)


class _Repository(NamedTuple):
    commit_id: str | None
    pushed_names: set[str]  # of the files that the last push wrote
    other_names: set[str]


def prepare_repository(name: str) -> str:
    """Create the private repository `name` unless it exists, and return its full name.

    Raises unless a push may write to it.
    """
    with access_hub(f"cannot create or read the hub repository {name!r}"):
        repository_id = HfApi().create_repo(name, private=True, exist_ok=True).repo_id
        _read_repository(repository_id)
    return repository_id


def push_export(directory: Path, repository_id: str, message: str) -> str:
    """Replace the repository's model with the export in `directory`; return the commit's URL.

    This is one commit, which also deletes the files of the export before: a loader would apply a
    former adapter to merged weights, or prefer former weights to the new ones.
    """
    paths = {path.name: path for path in sorted(directory.iterdir())}
    with access_hub(f"the export in {directory} is complete, but pushing it failed"):
        parent_commit, pushed_names, other_names = _read_repository(repository_id, paths)
        if names := other_names & paths.keys():
            raise HearthlineError(f"it would replace {min(names)!r}, which no export wrote")
        operations: list[CommitOperationAdd | CommitOperationDelete] = [
            CommitOperationDelete(name) for name in sorted(pushed_names - paths.keys())
        ]
        operations += [CommitOperationAdd(name, path) for name, path in paths.items()]
        marker = "\n".join(["Written by hearthline export.", *paths, ""])
        operations.append(CommitOperationAdd(_MARKER_FILE, marker.encode()))
        commit = HfApi().create_commit(
            repository_id, operations, commit_message=message, parent_commit=parent_commit
        )
    return commit.commit_url


def _read_repository(repository_id: str, export_names: Collection[str] = ()) -> _Repository:
    """Return the latest commit and its files. A first push needs an empty, private repository."""
    info = HfApi().model_info(repository_id)
    names = {sibling.rfilename for sibling in info.siblings or ()} - {".gitattributes"}
    if _MARKER_FILE in names:
        with TemporaryDirectory() as directory:
            path = HfApi().hf_hub_download(
                repository_id, _MARKER_FILE, revision=info.sha, cache_dir=directory
            )
            listed_names = Path(path).read_text().splitlines()[1:]
        listed_names = listed_names or [*export_names, *filter(_UNLISTED_PATTERN.fullmatch, names)]
        pushed_names = names.intersection(listed_names)
        return _Repository(info.sha, pushed_names, names - pushed_names)
    if names:
        raise HearthlineError(
            f"{repository_id} has files that no export wrote, such as {min(names)!r}; "
            "push to a new or empty repository"
        )
    if info.private is False:
        raise HearthlineError(
            f"{repository_id} is public; push to a new or private repository, and then change its "
            "visibility"
        )
    return _Repository(info.sha, set(), set())
