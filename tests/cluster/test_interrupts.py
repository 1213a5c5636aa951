"""A command that is interrupted has ended when its process has."""

import os
import subprocess
import time
from signal import SIG_DFL, SIGCONT, SIGINT, SIGTERM, signal
from typing import Callable

import pytest

from cluster import MILLPOND, PATIENCE, Cluster, wait_until


def has_unread_bytes(address: str) -> bool:
    port = f":{int(address.rpartition(':')[2]):04X}"
    with open("/proc/net/tcp") as table:
        rows = [line.split() for line in table]
    return any(row[1].endswith(port) and not row[4].endswith(":00000000") for row in rows[1:])


@pytest.mark.parametrize("number", [SIGINT, SIGTERM])
def test_an_interrupted_removal_does_not_happen_afterwards(
    make_cluster: Callable[..., Cluster], number: int
) -> None:
    cluster = make_cluster(hosts=1)
    data = os.urandom(4096)
    cluster.create("a")
    cluster.write("a", 0, data)
    host = cluster.processes()["host0"]["pid"]
    address = cluster.status()["hosts"][0]["address"]
    cluster.freeze("host0")
    with subprocess.Popen(
        [MILLPOND, "disk", "rm", "a"], env=cluster.env, stderr=subprocess.PIPE, text=True,
        preexec_fn=lambda: signal(SIGINT, SIG_DFL),
    ) as command:
        wait_until(lambda: has_unread_bytes(address), "the order reaching the host")
        command.send_signal(number)
        assert command.wait(PATIENCE) == -number
        os.kill(host, SIGCONT)
        assert command.stderr is not None
        message = command.stderr.read()
    time.sleep(2)  # Longer than a manager goes on for a client that it no longer hears.
    assert cluster.read("a", 0, len(data)) == data
    assert "may have been carried out" in message and "may yet be" not in message
