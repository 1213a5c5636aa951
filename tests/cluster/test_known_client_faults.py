"""Open bugs of remote and proxied clients. Each test ends with what should hold."""

import os
import signal

import nbd
import pytest

from clients import Clients, Port, Proxy
from cluster import Cluster, wait_until
from test_client_faults import BLOCK, clients_of
from test_restore import OpenBug, require


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 83")
def test_a_remote_reader_does_not_pass_for_one_that_has_yet_to_reconnect(strict: Cluster) -> None:
    port = Port(strict)
    strict.cli("snapshot", "create", "d@s")
    name = port.uri(strict.attach("d@s"))
    idle = port.open(name)
    idle.pread(len(BLOCK), 0)
    strict.restart_host("host0")
    port.open(name).shutdown()
    removal = strict.cli("snapshot", "rm", "d@s", status=None)
    require(removal.returncode != 0, "the snapshot is removed under its first reader")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 87")
def test_a_write_that_a_proxy_still_has_does_not_land_behind_a_reader(
    strict: Cluster, clients: Clients
) -> None:
    # It does not pass the hang-up on, which could overtake a write that has to wait. It ends when
    # it cannot deliver the answer.
    path, target = clients.beside_sockets("proxy"), f"UNIX-CONNECT:{strict.socket()},shut-none"
    proxy = clients.keep(Proxy(path, "socat", "-t", 600, f"UNIX-LISTEN:{path}", target))
    writer = nbd.NBD()
    writer.set_export_name(strict.attach("d", "host0", "--token"))
    writer.connect_unix(str(proxy.path))
    writer.pwrite(BLOCK, 0)
    os.kill(proxy.pid, signal.SIGSTOP)
    os.waitpid(proxy.pid, os.WUNTRACED)
    writer.aio_pwrite(b"b" * len(BLOCK), 0)
    del writer
    reader = strict.connect(strict.attach("d", "host0", "--token"))
    assert reader.pread(len(BLOCK), 0) == BLOCK
    os.kill(proxy.pid, signal.SIGCONT)
    wait_until(lambda: "not connected" in clients_of(strict), "the end of the proxy's connection")
    require(reader.pread(len(BLOCK), 0) == BLOCK, "a dead client's write lands under a reader")
