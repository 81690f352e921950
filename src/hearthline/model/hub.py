"""Settings for requests to the Hugging Face Hub."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager

from huggingface_hub import constants

from hearthline.model.library_errors import explain_library_errors

_MAX_TIMEOUT_S = 86_400  # the hub client passes its timeout to epoll, which takes under 25 days


@contextmanager
def access_hub(failure: str) -> Iterator[None]:
    """Report a failed download as one HearthlineError, without a log line for each retry."""
    constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, _MAX_TIMEOUT_S)
    logging.getLogger("huggingface_hub.utils._http").setLevel(logging.ERROR)
    with explain_library_errors(failure):
        yield
