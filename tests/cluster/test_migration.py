"""Live migration, with real QEMU processes and with plain NBD clients."""

from __future__ import annotations

import errno
import json
import os
import random
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterator

import nbd
import pytest

from cluster import KIB, MIB, PATIENCE, Cluster, assert_same, wait_until
from guest import Guest

SIZE = 16 * MIB
BLOCK = 4 * KIB


class Qemu:
    """A VM with no operating system. Its monitor sends requests through its virtio disk."""

    def __init__(self, cluster: Cluster, host: str, *options: str) -> None:
        disk = cluster.cli("disk", "attach", "vm", "--host", host, "--qemu").stdout.split()
        machine = ["-machine", "accel=tcg", "-m", "32", "-nodefaults", "-display", "none"]
        self.process = subprocess.Popen(
            ["qemu-system-x86_64", *machine, "-qmp", "stdio", *disk, *options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self._printed = ""
        self.command("qmp_capabilities")

    def command(self, name: str, **arguments: object) -> Any:
        assert self.process.stdin and self.process.stdout
        arguments = {key.replace("_", "-"): value for key, value in arguments.items()}
        print(json.dumps({"execute": name, "arguments": arguments}), file=self.process.stdin)
        self.process.stdin.flush()
        for line in self.process.stdout:
            if not line.startswith("{"):
                self._printed += line
            elif "error" in (message := json.loads(line)):
                raise AssertionError(f"{name}: {message}")
            elif "return" in message:
                return message["return"]
        raise AssertionError(f"QEMU ended during {name}")

    def io(self, request: str) -> None:
        self._printed = ""
        line = f'qemu-io -d millpond0-device/virtio-backend "{request}"'
        said = self.command("human-monitor-command", command_line=line) + self._printed
        assert "failed" not in said and "ops/sec" in said, f"{request}: {said}"

    def migration(self) -> Any:
        return self.command("query-migrate").get("status")

    def quit(self) -> None:
        self.command("quit")
        assert self.process.wait(PATIENCE) == 0


class Vm:
    """One VM across its QEMU processes, and what its disk must hold."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.contents = bytearray(SIZE)
        self.started = [Qemu(cluster, "host0")]
        self.qemu = self.started[0]
        self._random = random.Random(1)
        self._last = 0

    def work(self, requests: int = 20) -> None:
        """Reads first, so that a destination does so before it has the disk."""
        for _ in range(requests):
            self.qemu.io(f"read -P {self.contents[self._last]} {self._last} {BLOCK}")
            self._last, byte = self._random.randrange(0, SIZE, BLOCK), self._random.randint(1, 255)
            self.qemu.io(f"write -P {byte} {self._last} {BLOCK}")
            self.contents[self._last : self._last + BLOCK] = bytes([byte]) * BLOCK

    def copy_memory_to(self, host: str) -> Qemu:
        """Writes until QEMU is about to switch over."""
        self.cluster.cli("disk", "migrate", "vm", "--to", host)
        address = f"unix:{Path(self.cluster.socket()).parent}/{len(self.started)}"
        self.started.append(Qemu(self.cluster, host, "-incoming", address))
        self.work()
        pause = [{"capability": "pause-before-switchover", "state": True}]
        self.qemu.command("migrate-set-capabilities", capabilities=pause)
        self.qemu.command("migrate-set-parameters", max_bandwidth=MIB)
        self.qemu.command("migrate", uri=address)
        while (status := self.qemu.migration()) != "pre-switchover":
            assert status in ("setup", "active")
            self.work(1)
        return self.started[-1]

    def migrate(self, host: str) -> None:
        source, destination = self.qemu, self.copy_memory_to(host)
        assert self.cluster.owner("vm") != host
        source.command("migrate-continue", state="pre-switchover")
        wait_until(lambda: destination.command("query-status")["running"], "the switchover")
        self.qemu = destination
        self.work()
        assert self.cluster.owner("vm") == host
        source.quit()
        self.work()

    def finish(self) -> None:
        self.qemu.quit()
        assert_same(self.cluster.read("vm", host=self.cluster.owner("vm")), self.contents)


@pytest.fixture
def vm(cluster: Cluster) -> Iterator[Vm]:
    cluster.create("vm", SIZE)
    made = Vm(cluster)
    yield made
    for qemu in made.started:
        qemu.process.kill()
        qemu.process.communicate()


def assert_denied(request: Callable[[], object]) -> None:
    with pytest.raises(nbd.Error) as caught:
        request()
    assert caught.value.errnum == errno.EPERM


def test_qemu_migrates_there_and_back(vm: Vm) -> None:
    vm.work()
    vm.migrate("host1")
    vm.migrate("host0")
    vm.finish()


def test_a_migration_that_qemu_cancels_needs_no_step(vm: Vm) -> None:
    destination = vm.copy_memory_to("host1")
    vm.qemu.command("migrate_cancel")
    wait_until(lambda: vm.qemu.migration() == "cancelled", "the cancellation")
    destination.process.wait(PATIENCE)
    vm.work()
    assert vm.cluster.owner("vm") == "host0"
    with pytest.raises(nbd.Error):
        vm.cluster.open("vm", "host1")
    vm.migrate("host1")
    vm.finish()


def test_a_vm_that_moved_while_suspended_keeps_its_disk(vm: Vm) -> None:
    vm.work()
    vm.cluster.cli("snapshot", "create", "vm@s")
    source, destination = vm.qemu, vm.copy_memory_to("host1")
    source.command("migrate-continue", state="pre-switchover")
    wait_until(lambda: destination.command("query-status")["running"], "the switchover")
    destination.command("stop")
    source.quit()
    assert "in use on host1 by qemu" in vm.cluster.refused("disk", "reset", "vm", "--to", "vm@s")
    destination.command("cont")
    vm.qemu = destination
    vm.work()
    vm.finish()


def test_a_vm_started_twice_has_one_writer_for_good(cluster: Cluster) -> None:
    cluster.create("vm")
    first = cluster.open("vm")
    with pytest.raises(nbd.Error):
        cluster.open("vm", "host1")
    cluster.cli("disk", "migrate", "vm", "--to", "host1")
    assert cluster.json("disk", "info", "vm")["migrating_to"] == "host1"
    second, sibling = cluster.open("vm", "host1"), cluster.open("vm", "host1")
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
    assert sibling.pread(BLOCK, 0) == data
    sibling.pwrite(data, BLOCK)
    assert second.pread(2 * BLOCK, 0) == 2 * data

    info = cluster.json("disk", "info", "vm")
    assert (info["owner"], info["migrating_to"], info["barred"]) == ("host1", None, ["host0"])
    second.shutdown()
    sibling.shutdown()
    with pytest.raises(nbd.Error):
        cluster.open("vm")


@pytest.mark.parametrize("writes", [False, True])
def test_a_cancelled_destination_is_cut_off(cluster: Cluster, writes: bool) -> None:
    cluster.create("vm", SIZE)
    guest = Guest(cluster, "vm")
    cluster.cli("disk", "migrate", "vm", "--to", "host1")
    visitor = cluster.open("vm", "host1")
    cluster.cli("disk", "migrate", "vm", "--cancel")
    with pytest.raises(nbd.Error):
        visitor.pwrite(bytes(BLOCK), 0) if writes else visitor.pread(BLOCK, 0)
    guest.advance()
    guest.stop()
    guest.check(cluster.read("vm"))


def test_a_migration_outlives_the_sources_host(cluster: Cluster) -> None:
    cluster.create("vm")
    cluster.open("vm").pwrite(data := os.urandom(BLOCK), 0)
    cluster.cli("disk", "migrate", "vm", "--to", "host1")
    visitor = cluster.open("vm", "host1")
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
