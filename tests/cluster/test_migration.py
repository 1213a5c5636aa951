"""Live migration, with real QEMU processes and with plain NBD clients."""

from __future__ import annotations

import errno
import os
import re
from typing import Callable, Iterator

import nbd
import pytest

from clients import Clients, Port, Process, Qemu
from cluster import MIB, PATIENCE, Cluster, run, wait_until
from guest import Guest
from moving_vm import BLOCK, SIZE, MovingVm
from ports import free_ports


@pytest.fixture(params=["printed", "token"])
def vm(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[MovingVm]:
    with Clients(cluster) as clients:
        yield MovingVm(clients, *["--token"] * (request.param == "token"))


class RemoteVm(MovingVm):
    """Each of its QEMUs comes over TCP, through a proxy of its own."""

    def __init__(self, clients: Clients) -> None:
        self.ports = {host: Port(clients.cluster, host) for host in ("host0", "host1")}
        super().__init__(clients, "--token")

    def start(self, host: str, options: list[str]) -> Qemu:
        self._way = (free_ports(1), self.ports[host].number)
        self._start_proxy()
        server = self.ports[host].server(self._way[0])
        options = [re.sub("server.type=unix,server.path=[^,]*", server, word) for word in options]
        return super().start(host, ["-object", self.ports[host].credentials, *options])

    def _start_proxy(self) -> None:
        near, far = self._way
        listen = f"TCP-LISTEN:{near},bind=127.0.0.1,reuseaddr,nodelay"
        self._proxy = self.clients.keep(Process("socat", listen, f"TCP:127.0.0.1:{far},nodelay"))
        wait_until(lambda: run("ss", "-Hltn", f"sport = {near}").stdout, "the proxy")

    def break_newest_connection(self) -> None:
        self._proxy.kill()
        self._start_proxy()


def assert_denied(request: Callable[[], object]) -> None:
    with pytest.raises(nbd.Error) as caught:
        request()
    assert caught.value.errnum == errno.EPERM


def test_qemu_migrates_there_and_back(vm: MovingVm) -> None:
    vm.work()
    vm.migrate("host1")
    vm.migrate("host0")
    vm.finish()


def test_a_migration_that_qemu_cancels_needs_no_step(vm: MovingVm) -> None:
    destination = vm.copy_memory_to("host1")
    vm.qemu.command("migrate_cancel")
    wait_until(lambda: vm.qemu.migration() == "cancelled", "the cancellation")
    destination.process.wait(PATIENCE)
    vm.work()
    assert vm.cluster.owner("vm") == "host0"
    assert "in use on host0" in vm.cluster.refused_attach("vm", "host1")
    if not vm.flags:  # A destination with a token looks the same when only its proxy has died.
        assert vm.cluster.json("disk", "info", "vm")["migrating_to"] is None
    vm.migrate("host1")
    vm.finish()


def test_a_vm_that_moved_while_suspended_keeps_its_disk(vm: MovingVm) -> None:
    vm.work()
    vm.cluster.cli("snapshot", "create", "vm@s")
    source = vm.switch_to(vm.copy_memory_to("host1"))
    vm.qemu.command("stop")
    source.quit()
    holder = "the client with the token" if vm.flags else "qemu"
    refusal = vm.cluster.refused("disk", "reset", "vm", "--to", "vm@s")
    assert f"in use on host1 by {holder}" in refusal
    vm.qemu.command("cont")
    vm.work()
    vm.finish()


def test_a_remote_destination_comes_back_when_its_connection_breaks(clients: Clients) -> None:
    vm = RemoteVm(clients)
    for host in ("host1", "host0"):
        destination = vm.copy_memory_to(host)
        vm.break_newest_connection()
        source = vm.switch_to(destination)
        vm.work()
        assert vm.cluster.owner("vm") == host
        source.quit()
    vm.finish()


def test_a_relayed_sources_destination_is_relayed(strict: Cluster, clients: Clients) -> None:
    source = clients.vm(strict.attach("d", "host0", "--token"), clients.socat())
    assert source.does("write -P 1")
    [printed] = strict.json("disk", "migrate", "d", "--to", "host1")
    destination = clients.vm(printed["export"], clients.socat("other", "host1"))
    assert destination.does("read -P 1") and destination.does("write -P 2")
    assert not source.does("write -P 3")
    [client] = strict.json("disk", "info", "d")["clients"]
    assert (client["host"], client["kind"], client["role"]) == ("host1", "relayed", "writer")


def name_on_host1(cluster: Cluster, disk: str) -> str:
    return str(cluster.json("disk", "migrate", disk, "--to", "host1")[0]["export"])


def test_a_vm_started_twice_has_one_writer_for_good(cluster: Cluster) -> None:
    cluster.create("vm")
    first = cluster.open("vm")
    assert "in use on host0" in cluster.refused_attach("vm", "host1")
    with pytest.raises(nbd.Error):
        cluster.open(first.get_export_name(), "host1")
    name = name_on_host1(cluster, "vm")
    assert cluster.json("disk", "info", "vm")["migrating_to"] == "host1"
    assert "in use on host0" in cluster.refused_attach("vm", "host1")
    with pytest.raises(nbd.Error):
        cluster.open(first.get_export_name(), "host1")
    second = cluster.open(name, "host1")
    for _ in range(20):
        first.pwrite(data := os.urandom(BLOCK), 0)
        assert second.pread(BLOCK, 0) == data
    extents: list[int] = []
    second.block_status(MIB, 0, lambda _context, _offset, found, _error: extents.extend(found))
    assert extents == [BLOCK, 0, MIB - BLOCK, nbd.STATE_HOLE | nbd.STATE_ZERO]
    second.flush()
    assert cluster.owner("vm") == "host0"

    second.trim(BLOCK, BLOCK)
    assert_denied(lambda: first.pwrite(bytes(BLOCK), 0))
    assert_denied(lambda: first.pread(BLOCK, 0))
    first.flush()
    assert second.pread(BLOCK, 0) == data
    second.pwrite(data, BLOCK)
    assert second.pread(2 * BLOCK, 0) == 2 * data

    info = cluster.json("disk", "info", "vm")
    assert (info["owner"], info["migrating_to"]) == ("host1", None)
    roles = {client["host"]: client["role"] for client in info["clients"]}
    assert roles == {"host1": "writer"}
    second.shutdown()
    with pytest.raises(nbd.Error):
        cluster.open(first.get_export_name())


@pytest.mark.parametrize("writes", [False, True])
def test_a_cancelled_destination_is_cut_off(cluster: Cluster, writes: bool) -> None:
    cluster.create("vm", SIZE)
    guest = Guest(cluster, "vm")
    visitor = cluster.open(name_on_host1(cluster, "vm"), "host1")
    assert cluster.cli("disk", "migrate", "vm", "--cancel").stderr == ""
    with pytest.raises(nbd.Error):
        visitor.pwrite(bytes(BLOCK), 0) if writes else visitor.pread(BLOCK, 0)
    guest.advance()
    guest.stop()
    guest.check(cluster.read("vm"))


def test_a_cancel_that_comes_too_late_says_so(cluster: Cluster) -> None:
    cluster.create("vm", SIZE)
    source = cluster.open("vm")
    source.pwrite(os.urandom(BLOCK), 0)
    visitor = cluster.open(name_on_host1(cluster, "vm"), "host1")
    visitor.pwrite(data := os.urandom(BLOCK), 0)
    assert "already moved to host1" in cluster.refused("disk", "migrate", "vm", "--cancel")
    assert visitor.pread(BLOCK, 0) == data


def test_a_migration_outlives_the_sources_host(cluster: Cluster) -> None:
    cluster.create("vm")
    cluster.open("vm").pwrite(data := os.urandom(BLOCK), 0)
    visitor = cluster.open(name_on_host1(cluster, "vm"), "host1")
    cluster.kill("host0")
    assert visitor.pread(BLOCK, 0) == data
    # Reading takes nothing away from the source.
    cluster.start("host0")
    cluster.open("vm").pwrite(data, BLOCK)
    cluster.freeze("host0")
    visitor.pwrite(data, 2 * BLOCK)
    cluster.thaw("host0")
    assert visitor.pread(3 * BLOCK, 0) == 3 * data


def test_a_wrong_migrate_command_is_refused(shared_cluster: Cluster) -> None:
    shared_cluster.create("vm")
    assert "no host named" in shared_cluster.refused("disk", "migrate", "vm", "--to", "host9")
    assert "no disk named" in shared_cluster.refused("disk", "migrate", "none", "--to", "host1")
    shared_cluster.cli("disk", "migrate", "vm", status=2)
