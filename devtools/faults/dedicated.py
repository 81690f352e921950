"""Isolates whole machines of a run with several machines. It changes their routes, as root."""

import socket
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, contextmanager
from pathlib import Path

from devtools.faults.namespaces import run_command
from hearthline.bench.nodes import MachineNodes
from hearthline.bench.plan import MachineContext
from hearthline.bench.scenario import Fault
from hearthline.protocol.errors import HearthlineError


@contextmanager
def drop_packets(addresses: Iterable[str]) -> Iterator[None]:
    """Drop every packet that this machine sends to `addresses`, including TCP resets."""
    routes = [f"blackhole {address}/32\n" for address in addresses]
    run_command("ip", "-batch", "-", input_text="".join(f"route add {item}" for item in routes))
    try:
        yield
    finally:
        run_command("ip", "-batch", "-", input_text="".join(f"route del {item}" for item in routes))


class DedicatedMachineNodes(MachineNodes):
    """The `launcher` that applies `isolate` to a server that has a machine to itself."""

    def __init__(self, context: MachineContext) -> None:
        super().__init__(context)
        hosts = {machine.host for machine in context.plan.machines} - {context.share.host}
        self._peer_addresses = sorted(set(map(socket.gethostbyname, hosts)))

    def apply_fault(
        self, fault: Fault, name: str, disk_copy: Path | None = None
    ) -> AbstractAsyncContextManager[None]:
        """Return a context during which `fault` applies to node `name`."""
        if fault.action != "isolate":
            return super().apply_fault(fault, name, disk_copy)
        if len(self.names) > 1:
            raise HearthlineError(f"cannot isolate {name}: its machine runs other nodes")
        return self._isolate_machine()

    @asynccontextmanager
    async def _isolate_machine(self) -> AsyncIterator[None]:
        with drop_packets(self._peer_addresses):
            yield
