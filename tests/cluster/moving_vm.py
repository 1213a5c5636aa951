"""A VM that migrates live, from one real QEMU to the next."""

from __future__ import annotations

import random

from clients import Clients, Qemu
from cluster import KIB, MIB, assert_same, wait_until

SIZE = 16 * MIB
BLOCK = 4 * KIB


class MovingVm:
    """One VM across its QEMU processes, and what its disk, `vm`, must hold. It starts on host0."""

    def __init__(self, clients: Clients, *flags: str) -> None:
        """`flags` are for `disk attach` and `disk migrate`."""
        self.clients, self.cluster, self.flags = clients, clients.cluster, flags
        self.cluster.create("vm", SIZE)
        self.contents = bytearray(SIZE)
        self.qemu = self.start("host0", self.printed_by("attach", "--host", "host0"))
        self._random = random.Random(1)
        self._last = 0

    def printed_by(self, verb: str, *words: str) -> list[str]:
        """As `$(...)` would pass it on."""
        return self.cluster.cli("disk", verb, "vm", *words, "--qemu", *self.flags).stdout.split()

    def start(self, host: str, options: list[str]) -> Qemu:
        drive = "-d millpond0-device/virtio-backend"
        return self.clients.keep(Qemu("-machine", "accel=tcg", "-m", "32", *options, drive=drive))

    def work(self, requests: int = 20) -> None:
        """Reads first, so that a destination does so before it has the disk."""
        for _ in range(requests):
            assert self.qemu.does(f"read -P {self.contents[self._last]}", self._last)
            self._last, byte = self._random.randrange(0, SIZE, BLOCK), self._random.randint(1, 255)
            assert self.qemu.does(f"write -P {byte}", self._last)
            self.contents[self._last : self._last + BLOCK] = bytes([byte]) * BLOCK

    def copy_memory_to(self, host: str) -> Qemu:
        """Writes until QEMU is about to switch over. Returns the destination."""
        address = f"unix:{self.clients.beside_sockets(str(self._random.getrandbits(16)))}"
        disk = self.printed_by("migrate", "--to", host)
        destination = self.start(host, [*disk, "-incoming", address])
        self.work()
        pause = [{"capability": "pause-before-switchover", "state": True}]
        self.qemu.command("migrate-set-capabilities", capabilities=pause)
        self.qemu.command("migrate-set-parameters", max_bandwidth=MIB)
        self.qemu.command("migrate", uri=address)
        while (status := self.qemu.migration()) != "pre-switchover":
            assert status in ("setup", "active")
            self.work(1)
        return destination

    def switch_to(self, destination: Qemu) -> Qemu:
        """Returns the source."""
        source, self.qemu = self.qemu, destination
        source.command("migrate-continue", state="pre-switchover")
        wait_until(lambda: destination.command("query-status")["running"], "the switchover")
        return source

    def migrate(self, host: str) -> None:
        destination = self.copy_memory_to(host)
        assert self.cluster.owner("vm") != host
        source = self.switch_to(destination)
        self.work()
        assert self.cluster.owner("vm") == host
        source.quit()
        self.work()
        assert "closing an NBD connection" not in self.cluster.log(host)

    def finish(self) -> None:
        self.qemu.quit()
        assert_same(self.cluster.read("vm", host=self.cluster.owner("vm")), self.contents)
