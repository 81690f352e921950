"""What workers and validators check and report when they load the base model of a job."""

import gc
import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from safetensors import SafetensorError, safe_open

from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.genesis import Job

WEIGHT_PATTERN = "model*.safetensors"

_CONTAINER_LIMIT_PATH = Path("/sys/fs/cgroup/memory.max")


def count_weights(directory: Path) -> int:
    """Return the number of weights in the model `directory`, from the headers of its files."""
    count = 0
    for path in directory.glob(WEIGHT_PATTERN):
        try:
            with safe_open(path, "numpy") as file:
                names = file.keys()
                count += sum(math.prod(file.get_slice(name).get_shape()) for name in names)
        except SafetensorError as error:
            raise HearthlineError(
                f"{path} is not a safetensors file ({error}); download the model again"
            ) from error
    return count


def measure_usable_memory() -> int:
    """Return the most bytes that this process can occupy, including those that it has."""
    import psutil  # its imports depend on the platform

    size = psutil.virtual_memory().available + psutil.swap_memory().free
    size += psutil.Process().memory_info().rss
    with suppress(OSError, ValueError):  # there is no such file, or it says "max"
        size = min(size, int(_CONTAINER_LIMIT_PATH.read_text()))
    return size


def check_memory(base_directory: Path) -> None:
    """Raise if the weights cannot fit; the kernel would kill the process without a message."""
    gc.collect()  # hooks make reference cycles, which keep the model of an earlier job
    size, usable_size = 4 * count_weights(base_directory), measure_usable_memory()
    if size > usable_size:
        raise HearthlineError(
            f"the base model's float32 weights need {size / 1e9:.3g} GB of memory, but only "
            f"{usable_size / 1e9:.3g} GB is available"
        )


@contextmanager
def explain_job_errors(job: Job) -> Iterator[None]:
    """Name `job` in any error that shows that this machine cannot run it."""
    try:
        yield
    except RefusedError:
        raise
    except (HearthlineError, MemoryError) as error:
        reason = error if isinstance(error, HearthlineError) else "it has too little memory"
        raise HearthlineError(
            f"this machine cannot run job {job.number} ({job.model.name}): {reason}"
        ) from error
