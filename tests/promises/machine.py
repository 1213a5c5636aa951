"""Starts or harms the roles of one machine of a cluster, and records when each was not running.

Times are Unix time. Partitions, pauses and losses of power are for other tools to make.
"""

import argparse
import contextlib
import fcntl
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from . import damage
from .pond import PROGRAM, Pond
from .process import deliver
from .record import ROLES, Demand, Fault, Recorder

BEAT = 0.05
SLACK = 0.5  # For how long after its last beat a role may still have run.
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
        self._name = name if role == "host" else f"{role} {name}"

    def keep(self) -> None:
        """Runs the role, unless it runs already. The beats stop whenever the machine does."""
        line = [str(self._pond.program), self._role, "--config", str(self._pond.config)]
        with self._lock("run", fcntl.LOCK_NB), self._pid.with_suffix(".log").open("a") as log:
            if self._pulse.exists():
                last, _, kind = self._pulse.read_text().partition(" ")
                self._note(kind, float(last) + SLACK, time.time())
            child = subprocess.Popen(line, stdout=log, stderr=log)
            self._pid.write_text(str(child.pid))
            start = beat = time.time()
            while child.poll() is None:
                if (now := time.time()) > beat + 3 * SLACK:
                    self._note("freeze", beat + SLACK, now - SLACK)
                beat = now
                self._beat(beat, "power loss")
                time.sleep(BEAT)
            if unasked := self._pid.exists():
                time.sleep(3)  # Or else power is being lost, and this process is next.
            self._beat(beat, "kill" if child.returncode == -signal.SIGKILL else "stop")
            self._pond.recorder.add(Demand(f"{self._name} runs until it is stopped", start, beat,
                                           not unasked, f"status {child.returncode}"))

    def harm(self, kind: str, seconds: float) -> None:
        """Does nothing to a role that is down, or is being harmed."""
        with contextlib.suppress(FileNotFoundError), self._lock("harm", fcntl.LOCK_NB):
            pid = int(self._pid.read_text())
            if kind in ("kill", "stop"):
                self._end(pid, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            elif kind in ("freeze", "copy"):
                self._freeze(pid, seconds, kind == "copy")
            else:
                self._lose_storage(pid, kind)

    def _freeze(self, pid: int, seconds: float, copying: bool) -> None:
        deliver(signal.SIGSTOP, [pid])
        start = time.time()
        if copying:
            damage.copy(self._storage(), self._storage(".part"))
            self._rename(self._storage(".part"), self._storage(".old"))
        time.sleep(seconds)
        self._note("freeze", start, time.time())
        deliver(signal.SIGCONT, [pid])

    def _lose_storage(self, pid: int, kind: str) -> None:
        """Only in a healthy cluster. The caller keeps two machines from doing this at once."""
        deadline = time.monotonic() + HEALTH_WAIT
        while not (self._pond.etcd_is_whole() and self._pond.is_healthy()):
            if time.monotonic() > deadline:
                return
            time.sleep(0.3)
        if time.monotonic() > deadline:
            return
        self._end(pid, signal.SIGKILL)
        with self._lock("run"):
            start, replacement = time.time(), self._storage(".old")
            if kind == "wipe" or not replacement.exists():
                kind, replacement = "wipe", self._storage(".blank")
                replacement.mkdir(mode=0o700, exist_ok=True)
            self._rename(replacement, self._storage())
            self._note(kind, start, time.time())

    def _end(self, pid: int, how: signal.Signals) -> None:
        self._pid.unlink()
        deliver(how, [pid])

    def _storage(self, suffix: str = "") -> Path:
        """A node's log and pool must have a folder to themselves."""
        assert self.table
        folder = Path(self.table.get("dir") or Path(self.table["log"]).parent)
        return folder.with_name(folder.name + suffix)

    def _rename(self, source: Path, target: Path) -> None:
        """So that a loss of power cannot leave half a copy."""
        subprocess.run(["sync", "--file-system", target.parent], check=True)
        if target.exists():
            damage.discard(target)
        source.rename(target)
        subprocess.run(["sync", "--file-system", target.parent], check=True)

    def _beat(self, now: float, ending: str) -> None:
        draft = self._pulse.with_suffix(".draft")
        draft.write_text(f"{now} {ending}")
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
                                           "wipe", "old copy"],
                        help="start: keep each role in the background. copy: save a role's storage,"
                             " for 'old copy' to put back")
    parser.add_argument("roles", nargs="+", choices=ROLES, help="those that it lacks are skipped")
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--dir", type=Path, required=True, help="for the record and the logs")
    parser.add_argument("--seconds", type=float, default=0, help="of a freeze")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    options = parser.parse_args()
    pond = Pond(options.program, options.config, Recorder(options.dir / "machine.jsonl"))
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
            else:
                role.harm(options.action, options.seconds)


if __name__ == "__main__":
    main()
