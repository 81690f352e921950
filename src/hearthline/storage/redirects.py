"""When a node sends a worker to another one: at the head of its request, or in a hand-off.

A hand-off follows the stamp, which the next node borrows. See journal/lagging-storage-nodes.md.
"""

from collections.abc import Callable

import msgspec
from aiohttp import web

from hearthline.client.timing import MAX_BACKLOG_MS
from hearthline.protocol.crypto import Count
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage import timing
from hearthline.storage.context import NodeContext
from hearthline.storage.ingress import Ingress, has_received_body
from hearthline.storage.reveal_copies import RevealCopier
from hearthline.timing import STALL_TIMEOUT_S

_MAX_HANDED_OFF_SIZE = 2**23  # with larger updates, links are the limit, and reports of peers late


class RevealQuery(msgspec.Struct, frozen=True):
    """With `may_redirect` or `max_backlog_ms`, the sender prefers another node to a busy one."""

    offset: Count = 0
    may_redirect: bool = False
    max_backlog_ms: Count | None = None
    previous_node: str = ""  # to which the worker has sent the same reveal, perhaps in time
    is_optional: bool = False  # another node has all bytes, so only an idle one takes them
    report_ms: Count | None = None  # the interval of `ProgressReporter`


class RedirectPolicy:
    """Compares the node's backlog with that of its peers, and with the time until the deadline."""

    def __init__(self, context: NodeContext, copier: RevealCopier, ingress: Ingress) -> None:
        self._context = context
        self._copier = copier
        self._ingress = ingress

    @property
    def backlog_ms(self) -> int:
        """For how much longer than normal, and than at the peers, reveals wait for a first copy."""
        copier = self._copier
        return max(0, int(1000 * (copier.backlog.excess_s - copier.normal_backlog_s)))

    def check_load(
        self, request: web.Request, query: RevealQuery, count_uncopied_reveals: Callable[[], int]
    ) -> None:
        """Send the worker to another node if it allows that, and this one would delay it."""
        if query.is_optional and (age_s := self._copier.backlog.age_s) > MAX_BACKLOG_MS / 1000:
            raise RefusedError(ErrorCode.OVERLOADED, f"the node is {age_s:.1f} s behind")
        if query.may_redirect and self._ingress.get_remaining_s() > STALL_TIMEOUT_S:
            self._context.check_link()
        if query.may_redirect and not has_received_body(request):
            self._ingress.check_capacity(request.content_length or 0)
        if query.max_backlog_ms is not None:
            uncopied_count = count_uncopied_reveals()
            self._ingress.check_backlog(uncopied_count, self.backlog_ms, query.max_backlog_ms)

    def find_hand_off(self, size: int, upload_s: float) -> RefusedError | None:
        """Return the refusal that hands off an update of `size` bytes, if the node lags alone."""
        if size > _MAX_HANDED_OFF_SIZE or self._copier.backlog.is_shared:
            return None
        if (backlog_ms := self.backlog_ms) <= MAX_BACKLOG_MS or 2 * upload_s >= timing.HAND_OFF_S:
            return None
        text = f"the node is {backlog_ms} ms behind; name it as previous_node at another"
        return RefusedError(ErrorCode.OVERLOADED, text)
