"""An operator whose VM sleeps through faults and, being QEMU, reconnects only when it wakes."""

import itertools
import os
import random
import select
import subprocess
import threading
import time
from pathlib import Path

from .link import Link, knock
from .pond import Name
from .record import DONE, RELAYED, UNANSWERED, VM, Nap
from .site import Site

PROMPT = b"qemu-io> "
OPENING = 5.0


class Qemu:
    def __init__(self, socket: Path, exports: list[str]) -> None:
        """Each of its writes goes to all the exports, and succeeds only if it does in all."""
        options = [f"driver=quorum,vote-threshold={len(exports)}"] + [
            f"children.{number}.{option}" for number, export in enumerate(exports)
            for option in ("driver=nbd", "server.type=unix", f"server.path={socket}",
                           f"export={export}", "reconnect-delay=2")]
        self._process = subprocess.Popen(
            ["qemu-io", "--image-opts", ",".join(options)], bufsize=0,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def listen(self, patience: float) -> str | None:
        """What it says before its next prompt, if that comes."""
        assert self._process.stdout
        said, deadline, output = b"", time.monotonic() + patience, self._process.stdout.fileno()
        while not said.endswith(PROMPT):
            ready = select.select([output], [], [], max(0, deadline - time.monotonic()))[0]
            if not ready or not (more := os.read(output, 4096)):
                return None
            said += more
        return said.decode()

    def writes(self) -> bool:
        assert self._process.stdin
        self._process.stdin.write(b"write 0 4k\n")
        return "wrote 4096" in (self.listen(5) or "")

    def kill(self) -> None:
        self._process.kill()
        self._process.communicate()


class Sleeper(threading.Thread):
    """Each of its disks serves for one try. Its VM has one or two, whose names another tries."""

    def __init__(self, site: Site, name: str, seed: float) -> None:
        super().__init__(daemon=True, name=name)
        self._site, self._pond, self._rng = site, site.pond, random.Random(seed)
        self._sockets = {host: address for host, address in site.pond.hosts.items()
                         if isinstance(address, Path)}

    def run(self) -> None:
        for number in itertools.count():
            if self._site.calm.wait(self._rng.uniform(0, 1)) or not self._sockets:
                return
            host = self._rng.choice(list(self._sockets))
            disks = [f"{self.name}-{number}{letter}" for letter in self._rng.choice(["a", "ab"])]
            if not all(self._create(disk) and self._site.make("snapshot", "create", f"{disk}@s")
                       for disk in disks):
                continue
            kinds = self._rng.choices([VM, RELAYED], [7, 3], k=len(disks))
            names = {disk: name for disk, kind in zip(disks, kinds)
                     if (name := self._pond.attach(disk, host, kind))}
            if names:
                self._nap(names, host)
            for disk in disks:
                self._site.insist("snapshot", "rm", f"{disk}@s")
                self._site.insist("disk", "detach", disk, "--force")
                self._site.insist("disk", "rm", disk)

    def _nap(self, names: dict[str, Name], host: str) -> None:
        vm = Qemu(self._sockets[host],
                  [disk + f"~{name.token}" * bool(name.token) for disk, name in names.items()])
        try:
            if vm.listen(OPENING) is None or not vm.writes():
                return
            self._site.calm.wait(self._rng.uniform(0, 8))
            self._borrow(names, host)
            for disk in names:
                self._disturb(vm, disk, host)
        finally:
            vm.kill()
        self._borrow(names, host)

    def _borrow(self, names: dict[str, Name], host: str) -> None:
        """The VM may be connected, disconnected or gone."""
        for disk, name in names.items():
            if name.token and name.kind == VM and self._rng.random() < 0.5:
                if self._rng.random() < 0.5:
                    self._pond.command("disk", "disconnect", disk)
                knock(Link(self._pond, disk, host, name, second_process=True), OPENING)

    def _create(self, disk: str) -> bool:
        return self._site.make("disk", "create", disk, "--size", "65536")

    def _disturb(self, vm: Qemu, disk: str, host: str) -> None:
        """Resets the disk, and perhaps makes another of its name."""
        force = ["--force"] if self._rng.random() < 0.4 else []
        reset = self._pond.command("disk", "reset", disk, "--to", f"{disk}@s", *force)
        if reset.outcome == UNANSWERED:
            return
        if reset.outcome == DONE:
            if self._rng.random() < 0.5:
                self._site.insist("snapshot", "rm", f"{disk}@s")
                if self._pond.command("disk", "rm", disk).outcome == DONE:
                    self._create(disk)
            self._pond.command("disk", "attach", disk, "--host", host)
        done = reset.outcome == DONE
        nap = Nap(disk, host, reset.start, reset.end, bool(force), done, vm.writes())
        self._pond.recorder.add(nap)
