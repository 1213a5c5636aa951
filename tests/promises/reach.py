"""Whether this machine reaches those of the managers, whatever tool cuts the network."""

import contextlib
import socket
import threading
import time

PATIENCE = 0.3


class Reach:
    """A machine that refuses the connection has been reached too."""

    def __init__(self, addresses: list[str]) -> None:
        self._last = dict.fromkeys(addresses, time.time())
        for address in addresses:
            threading.Thread(target=self._probe, args=[address], daemon=True).start()

    def last(self) -> float:
        """The Unix time since which every one has been reached."""
        return min(self._last.values(), default=time.time())

    def _probe(self, address: str) -> None:
        machine, _, port = address.rpartition(":")
        while True:
            start = time.time()
            with contextlib.suppress(OSError):
                with contextlib.suppress(ConnectionRefusedError):
                    socket.create_connection((machine, int(port)), PATIENCE).close()
                self._last[address] = start
            time.sleep(PATIENCE)
