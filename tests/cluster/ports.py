"""Loopback ports for the servers that tests start themselves."""

import contextlib
import os
import random
import socket

# Below those of outgoing connections and of `dev up`.
ALL = range(8000, 12000)
# A port is free only until its server starts, so no two workers draw from the same ones.
SHARE = len(ALL) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
OURS = ALL[int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) * SHARE :][:SHARE]

_next = random.choice(OURS)


def free_ports(count: int) -> int:
    """The first of a run. No port is given again until this worker's others have been."""
    global _next
    for _ in OURS:
        first = _next if _next + count <= OURS.stop else OURS.start
        _next = first + count
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            for port in range(first, first + count):
                sockets.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
    raise AssertionError(f"no {count} ports in a row are free in {OURS}")
