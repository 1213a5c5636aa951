"""Starts or harms the roles of one machine of a cluster, and records when each was not running.

Times are Unix time. Other tools make the partitions, pauses, slow drives and losses of power.
"""

import argparse
import contextlib
import fcntl
import json
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from . import damage
from .pond import PROGRAM, Pond
from .process import deliver, thread_states
from .reach import Reach
from .record import AWAY, DONE, DRILL, ROLES, SKEW, SLOW, Demand, Fault, Recorder

BEAT = 0.05
SLACK = 0.5  # For how long after its last beat a role may still have run.
GAP = 1.0  # No manager misses a role that is away for less.
HEALTH_WAIT = 10.0


class Role:
    """`folder` must keep its contents through a loss of power."""

    def __init__(self, pond: Pond, folder: Path, role: str) -> None:
        self._pond, self._folder, self._role = pond, folder, role
        self._pid, self._pulse = folder / f"{role}.pid", folder / f"{role}.pulse"
        tables = pond.tables(role)
        machine = pond.tables("cluster")["machine"]
        name = next(iter(tables)) if role in ("node", "host") and tables else str(machine)
        self.table = tables.get(name)
        self._own_name = name
        self._there = time.time()  # When it last surely ran, and reached the managers.
        self._name = name if role == "host" else f"{role} {name}"

    def keep(self) -> None:
        """Runs the role, unless it runs already. The beats stop whenever the machine does."""
        line = self._pond.line(self._role)
        with self._lock("run", fcntl.LOCK_NB), self._pid.with_suffix(".log").open("a") as log:
            if self._pulse.exists():
                last, there, kind = self._pulse.read_text().split(" ", 2)
                self._note(kind, float(last) + SLACK, time.time())
                self._there = float(there)
            child = subprocess.Popen(line, stdout=log, stderr=log)
            self._pid.write_text(str(child.pid))
            start = beat = time.time()
            self._note(AWAY, self._there, start)
            self._there = start
            reach = Reach([table["address"] for table in self._pond.tables("manager").values()
                           if self._role in ("node", "host")])
            while child.poll() is None:
                if (now := time.time()) > beat + 3 * SLACK:
                    self._note("freeze", beat + SLACK, now - SLACK)
                beat = now
                if self._pid.exists() and "T" not in thread_states(child.pid):
                    self._be_there(reach.last())
                self._beat(beat, "power loss")
                time.sleep(BEAT)
            if unasked := self._pid.exists():
                time.sleep(3)  # Or else power is being lost, and this process is next.
            self._beat(beat, "kill" if child.returncode == -signal.SIGKILL else "stop")
            self._pond.recorder.add(Demand(f"{self._name} runs until it is stopped", start, beat,
                                           not unasked, f"status {child.returncode}"))

    def _be_there(self, now: float) -> None:
        if now > self._there + GAP:
            self._note(AWAY, self._there, now)
        self._there = max(self._there, now)

    def drill(self, kind: str, seconds: float) -> None:
        """A harm that is the cluster's only fault for `seconds`, so that waits are judged."""
        start = time.time()
        time.sleep(2 * SKEW)
        end = time.time() + seconds
        self.harm(kind, seconds)
        time.sleep(max(0, end - time.time()))
        self._note(DRILL, start, end)

    def harm(self, kind: str, seconds: float) -> None:
        """Does nothing to a role that is down, or is being harmed."""
        if kind == "remove drained" and not self._drain(seconds):
            return
        with contextlib.suppress(FileNotFoundError), self._lock("harm", fcntl.LOCK_NB):
            pid = int(self._pid.read_text())
            if kind in ("kill", "stop"):
                self._end(pid, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            elif kind in ("freeze", "copy"):
                self._freeze(pid, seconds, kind == "copy")
            elif kind == SLOW:
                start = time.time()
                time.sleep(seconds)
                self._note(kind, start, time.time())
            elif self._await_health():
                self._lose_storage(pid, kind)

    def _drain(self, seconds: float) -> bool:
        start = time.time()
        while time.time() < start + seconds:
            self._pond.command("node", "drain", self._own_name)
            listing = self._pond.command("node", "ls", "--json")
            if listing.outcome == DONE and any(
                    node["name"] == self._own_name and not node["groups"] and not node["log_disks"]
                    for node in json.loads(listing.output)):
                self._note("drain", start, time.time())
                return True
            time.sleep(1)
        self._pond.command("node", "drain", self._own_name, "--cancel")
        return False

    def _freeze(self, pid: int, seconds: float, copying: bool) -> None:
        deliver(signal.SIGSTOP, [pid])
        start = time.time()
        if copying:
            damage.discard(self._storage(".old"))
            damage.copy(self._storage(), self._storage(".part"))
            self._rename(self._storage(".part"), self._storage(".old"))
        time.sleep(seconds)
        self._note("freeze", start, time.time())
        deliver(signal.SIGCONT, [pid])

    def _await_health(self) -> bool:
        deadline = time.monotonic() + HEALTH_WAIT
        while not (self._pond.etcd_is_whole() and self._pond.is_healthy()):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.3)
        return time.monotonic() < deadline

    def _lose_storage(self, pid: int, kind: str) -> None:
        """The caller keeps two machines from doing this at once.

        After flipped bits, no other machine may until `check` has passed.
        """
        start, storage = time.time(), self._storage()
        if kind == "flip bits live":
            damage.flip_bits(storage / "pool", random.Random(), spare_index=True)
            self._note(kind, start, time.time())
            return
        self._end(pid, signal.SIGKILL)
        with self._lock("run"):
            if kind == "flip bits":
                for file in ("log", "pool"):
                    damage.flip_bits(storage / file, random.Random())
            elif kind == "old copy" and self._storage(".old").exists():
                self._rename(self._storage(".old"), storage)
            else:
                self._storage(".blank").mkdir(mode=0o700, exist_ok=True)
                self._rename(self._storage(".blank"), storage)
                kind = kind if kind.startswith("remove") and self._remove() else "wipe"
            self._note(kind, start, time.time())

    def _remove(self) -> bool:
        """The node joins as a new one when it is next started."""
        damage.discard(self._storage(".old"))
        deadline = time.monotonic() + HEALTH_WAIT
        while self._pond.command("node", "remove", self._own_name).outcome != DONE:
            if time.monotonic() > deadline:
                return False
            time.sleep(0.5)
        return True

    def _end(self, pid: int, how: signal.Signals) -> None:
        self._pid.unlink()
        deliver(how, [pid])

    def _storage(self, suffix: str = "") -> Path:
        """A node's log and pool must have a folder to themselves, and those names."""
        assert self.table and Path(self.table.get("log", "log")).name == "log"
        folder = Path(self.table.get("dir") or Path(self.table["log"]).parent)
        return folder.with_name(folder.name + suffix)

    def _rename(self, source: Path, target: Path) -> None:
        """So that a loss of power cannot leave half a copy."""
        subprocess.run(["sync", "--file-system", target.parent], check=True)
        damage.discard(target)
        source.rename(target)
        subprocess.run(["sync", "--file-system", target.parent], check=True)

    def _beat(self, now: float, ending: str) -> None:
        draft = self._pulse.with_suffix(".draft")
        draft.write_text(f"{now} {self._there} {ending}")
        draft.replace(self._pulse)

    def _note(self, kind: str, start: float, end: float) -> None:
        self._pond.recorder.add(Fault(kind, [self._name], start, end))

    @contextlib.contextmanager
    def _lock(self, purpose: str, flags: int = 0) -> Iterator[None]:
        with (self._folder / f"{self._role}.{purpose}.lock").open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX | flags)
            yield


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises.machine", description=__doc__)
    parser.add_argument("action", choices=["start", "keep", "kill", "stop", "freeze", "copy",
                                           "wipe", "old copy", "flip bits", "flip bits live",
                                           "remove dead", "remove drained", SLOW],
                        help="start: keep each role in the background. copy: save a role's storage,"
                             " for 'old copy' to put back. slow drive: only record it")
    parser.add_argument("roles", nargs="+", choices=ROLES, help="those that it lacks are skipped")
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--dir", type=Path, required=True, help="for the record and the logs")
    parser.add_argument("--seconds", type=float, default=0, help="that it lasts")
    parser.add_argument("--drill", action="store_true",
                        help="it is the only fault for that long, and strikes a node: judge waits")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    options = parser.parse_args()
    pond = Pond(options.program, options.config, Recorder(options.dir / "machine.jsonl"),
                time.time)
    for name in options.roles:
        if not (role := Role(pond, options.dir, name)).table:
            continue
        with contextlib.suppress(BlockingIOError):
            if options.action == "start":
                subprocess.Popen([sys.executable, "-m", "tests.promises.machine", "keep", name,
                                  "--config", pond.config, "--dir", options.dir,
                                  "--program", pond.program], start_new_session=True)
            elif options.action == "keep":
                role.keep()
            elif options.drill:
                role.drill(options.action, options.seconds)
            else:
                role.harm(options.action, options.seconds)


if __name__ == "__main__":
    main()
