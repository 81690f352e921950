"""Uploads an export to a model repository of the Hugging Face Hub."""

from pathlib import Path

from huggingface_hub import CommitOperationAdd, CommitOperationDelete, HfApi

from hearthline.model.hub import access_hub
from hearthline.protocol.errors import HearthlineError

_MARKER_FILE = ".hearthline"  # marks a repository whose model a push may replace
_MODEL_SUFFIXES = (".safetensors", ".json", ".jinja", ".model", ".tiktoken", "merges.txt")


def prepare_repository(name: str) -> str:
    """Create the private repository `name` unless it exists, and return its full name.

    Raises unless a push may write to it.
    """
    with access_hub(f"cannot create or read the hub repository {name!r}"):
        repository_id = HfApi().create_repo(name, private=True, exist_ok=True).repo_id
        _list_replaceable_files(repository_id)
    return repository_id


def push_export(directory: Path, repository_id: str, message: str) -> str:
    """Replace the repository's model with the export in `directory`; return the commit's URL.

    This is one commit, which also deletes the files of the export before: a loader would apply a
    former adapter to merged weights, or prefer former weights to the new ones.
    """
    paths = {path.name: path for path in sorted(directory.iterdir())}
    with access_hub(f"the export in {directory} is complete, but pushing it failed"):
        parent_commit, names = _list_replaceable_files(repository_id)
        operations: list[CommitOperationAdd | CommitOperationDelete] = [
            CommitOperationDelete(name)
            for name in sorted(names - paths.keys())
            if "/" not in name and name.endswith(_MODEL_SUFFIXES)
        ]
        operations += [CommitOperationAdd(name, path) for name, path in paths.items()]
        operations.append(CommitOperationAdd(_MARKER_FILE, b"Written by hearthline export.\n"))
        commit = HfApi().create_commit(
            repository_id, operations, commit_message=message, parent_commit=parent_commit
        )
    return commit.commit_url


def _list_replaceable_files(repository_id: str) -> tuple[str | None, set[str]]:
    """Return the latest commit and its files, or raise if those are not from an earlier push."""
    info = HfApi().model_info(repository_id)
    names = {sibling.rfilename for sibling in info.siblings or ()}
    if _MARKER_FILE not in names and (other_names := names - {".gitattributes"}):
        raise HearthlineError(
            f"{repository_id} has files that no export wrote, such as {min(other_names)!r}; "
            "push to a new or empty repository"
        )
    return info.sha, names
