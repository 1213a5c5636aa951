"""Open bugs in what clients get when their host restarts. Each test ends with what should hold."""

import json
import os
import re
from typing import Callable, Iterator

import pytest

from clients import Clients, Proxy
from cluster import MIB, Cluster, run
from test_restore import OpenBug, require

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="a known issue")


@pytest.fixture
def strict(make_cluster: Callable[..., Cluster]) -> Iterator[Cluster]:
    """With one host, which an export must then use."""
    made = make_cluster(hosts=1, open_by_name=False)
    made.create("d", "1M")
    yield made
    made.kill_all()  # an orderly stop takes seconds


def test_qemu_does_not_reconnect_to_a_bitmap_against_another_snapshot(
    strict: Cluster, clients: Clients
) -> None:
    strict.cli("snapshot", "create", "d@mon")
    strict.write("d", 0, os.urandom(MIB))
    strict.cli("snapshot", "create", "d@tue")
    path = clients.beside_sockets("bitmap")
    options = (f"driver=nbd,server.type=unix,server.path={strict.socket()},reconnect-delay=60,"
               f"export={strict.attach('d@tue')},x-dirty-bitmap=qemu:dirty-bitmap:mon")
    clients.keep(Proxy(path, "qemu-nbd", "-rt", "-k", path, "--image-opts", options))
    ask = ("nbdinfo", "--map", "--json", f"nbd+unix://?socket={path}")
    before = run(*ask).stdout
    assert [(extent["length"], extent["type"] & 1) for extent in json.loads(before)] == [(MIB, 1)]

    for verb in ("rm", "create"):
        strict.cli("snapshot", verb, "d@mon")
    strict.restart_host()
    after = run(*ask, status=None)
    require(after.returncode != 0 or after.stdout == before, "changed blocks are called clean")


def test_a_vm_waits_out_a_long_stop_of_its_host(strict: Cluster) -> None:
    printed = strict.cli("disk", "attach", "d", "--host", "host0", "--qemu").stdout
    (seconds,) = re.findall(r"reconnect-delay=(\d+)", printed)
    require(int(seconds) >= 86400, f"its guest gets errors after {seconds} s")
