"""What QEMU finds when it reconnects."""

import json
import os
import re

from clients import Clients, Proxy
from cluster import MIB, Cluster, run


def test_qemu_does_not_reconnect_to_a_bitmap_against_another_snapshot(
    strict: Cluster, clients: Clients
) -> None:
    strict.cli("snapshot", "create", "d@mon")
    strict.write("d", 0, os.urandom(MIB))
    strict.cli("snapshot", "create", "d@tue")
    path = clients.beside_sockets("bitmap")
    options = (f"driver=nbd,server.type=unix,server.path={strict.socket()},reconnect-delay=3,"
               f"export={strict.attach('d@tue')},x-dirty-bitmap=qemu:dirty-bitmap:mon")
    clients.keep(Proxy(path, "qemu-nbd", "-rt", "-k", path, "--image-opts", options))
    ask = ("nbdinfo", "--map", "--json", f"nbd+unix://?socket={path}")
    before = run(*ask).stdout
    assert [(extent["length"], extent["type"] & 1) for extent in json.loads(before)] == [(MIB, 1)]

    assert "by qemu-nbd" in strict.refused("snapshot", "rm", "d@mon")
    strict.cli("snapshot", "rm", "d@mon", "--force")
    strict.cli("snapshot", "create", "d@mon")
    strict.restart_host()
    after = run(*ask, status=None)
    assert after.returncode != 0 or after.stdout == before, "changed blocks are called clean"


def test_a_vm_waits_out_a_long_stop_of_its_host(strict: Cluster) -> None:
    printed = strict.cli("disk", "attach", "d", "--host", "host0", "--qemu").stdout
    (seconds,) = re.findall(r"reconnect-delay=(\d+)", printed)
    assert int(seconds) >= 86400, f"its guest gets errors after {seconds} s"
