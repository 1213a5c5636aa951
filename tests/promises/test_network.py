"""A loss of power ends the late messages of its own processes, and no others."""

import concurrent.futures
import os
import socket
from typing import cast

import pytest

from .dev import FIRST_GROUP, DevPond
from .network import Network, closed_sockets, enter_namespace


class Processes:
    marked = True
    ports = {"host0": [7000], "host1": [7001], "node0": [7002]}

    def group(self, name: str) -> int:
        return FIRST_GROUP + list(self.ports).index(name)


def closed_after_each_loss_of_power() -> list[int] | None:
    if not enter_namespace():
        return None
    pond = Processes()
    network = Network(cast(DevPond, pond))
    server = socket.create_server(("127.0.0.1", 7002))
    ends = []
    for host in ["host0", "host1", "host1"]:
        os.setegid(pond.group(host))
        ends += [socket.create_connection(server.getsockname()), server.accept()[0]]
    network.cut(list(pond.ports), list(pond.ports))
    for end in ends:
        end.sendall(b"late")
        end.close()
    counts = [len(closed_sockets())]
    for name in ["host0", "node0", "host1"]:
        network.end_closed_sockets([name])
        counts.append(len(closed_sockets()))
    return counts


def test_a_loss_of_power_ends_only_its_own_closed_sockets() -> None:
    # In a process of its own, since it leaves the machine's network.
    with concurrent.futures.ProcessPoolExecutor(1) as process:
        counts = process.submit(closed_after_each_loss_of_power).result()
    if counts is None:
        pytest.skip("cuts in the network need root")
    assert counts == [6, 5, 2, 0]
