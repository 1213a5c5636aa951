"""The processes of one `millpond dev` cluster, and its command line."""

import contextlib
import json
import os
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from .record import DONE, REFUSED, UNANSWERED, Command, Demand, Recorder

COMMAND_LIMIT = 120.0
FIRST_GROUP = 60_000
NO_ANSWER = "no manager can serve"


def thread_states(pid: int) -> set[str]:
    states = set()
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            if not name.startswith("iou-"):  # The kernel's own workers.
                states.add(rest.split()[0])
    return states - {"Z", "X"}


class Pond:
    """Any thread may run commands. Only one starts and signals processes.

    With `marked`, each process runs under a group id of its own, by which a firewall knows it.
    """

    def __init__(self, program: Path, folder: Path, recorder: Recorder, marked: bool) -> None:
        self.program, self.folder, self.recorder, self.marked = program, folder, recorder, marked
        self.ports: dict[str, list[int]] = {}
        self._pids: dict[str, int] = {}
        self._starters: list[subprocess.Popen[bytes]] = []

    def up(self, options: list[str]) -> None:
        self._dev("up", *options)
        config = tomllib.loads((self.folder / "millpond.toml").read_text())
        for role in ("etcd", "manager", "node", "host"):
            for name, table in config[role].items():
                addresses = [value for key, value in table.items() if key.endswith("address")]
                self.ports[name] = [int(address.rpartition(":")[2]) for address in addresses]
        if self.marked:
            self.down()
            self.start(list(self.ports))
        self._note_pids(list(self.ports))

    def down(self) -> None:
        self.thaw(list(self._pids))
        for starter in self._starters:
            starter.kill()
            starter.wait()
        self._dev("down")
        self._pids.clear()

    def names(self, role: str) -> list[str]:
        return [name for name in self.ports if name.startswith(role)]

    def group(self, name: str) -> int:
        return FIRST_GROUP + list(self.ports).index(name)

    def socket(self, host: str) -> Path:
        return self.folder / "run" / f"{host}.sock"

    def start(self, names: list[str]) -> None:
        """Does not wait for them to serve, which other faults may prevent."""
        for name in names:
            starter = subprocess.Popen(
                [self.program, "dev", "start", self.folder, name], stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL, group=self.group(name) if self.marked else None)
            self._starters.append(starter)
            while name not in self._pids:
                ended = starter.poll() is not None
                self._note_pids([name])
                if ended:
                    break
        self.demand_alive(names)

    def kill(self, names: list[str], how: signal.Signals = signal.SIGKILL) -> None:
        self.demand_alive(names)
        self._signal(names, how, set())
        for name in names:
            self._pids.pop(name, None)

    def freeze(self, names: list[str]) -> None:
        self._signal(names, signal.SIGSTOP, {"T"})

    def thaw(self, names: list[str]) -> None:
        self._signal(names, signal.SIGCONT, set("RSDTI"))

    def demand_alive(self, names: list[str]) -> None:
        for name in names:
            now, alive = time.monotonic(), bool(thread_states(self._pids.get(name, 0)))
            self.recorder.add(Demand(f"{name} runs until it is stopped", now, now, alive))

    def command(self, *words: str) -> Command:
        line = [str(self.program), *words, "--config", str(self.folder / "millpond.toml")]
        start = time.monotonic()
        try:
            result = subprocess.run(line, capture_output=True, text=True, timeout=COMMAND_LIMIT)
            output = result.stdout + (result.stderr if result.returncode else "")
            refused = result.returncode == 1 and NO_ANSWER not in output
            outcome = DONE if result.returncode == 0 else REFUSED if refused else UNANSWERED
            sound = result.returncode in (0, 1)
        except subprocess.TimeoutExpired:
            output, outcome, sound = "it hung", UNANSWERED, False
        command = Command(list(words), start, time.monotonic(), outcome, output)
        self.recorder.add(command)
        if not sound:
            self.recorder.add(Demand(f"{words} exits 0 or 1", start, command.end, False, output))
        return command

    def etcd_is_whole(self) -> bool:
        """Whether every member answers a linearizable read, which a learner does not."""
        certs = self.folder / "certs"
        endpoints = ",".join(f"127.0.0.1:{self.ports[name][0]}" for name in self.names("etcd"))
        line = ["etcdctl", f"--endpoints={endpoints}", f"--cacert={certs}/ca.crt",
                f"--cert={certs}/client.crt", f"--key={certs}/client.key", "endpoint", "health"]
        return subprocess.run(line, capture_output=True).returncode == 0

    def _signal(self, names: list[str], how: signal.Signals, until: set[str]) -> None:
        pids = [self._pids[name] for name in names if name in self._pids]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, how)
        deadline = time.monotonic() + COMMAND_LIMIT
        while any(thread_states(pid) - until for pid in pids):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{names} did not obey {how.name}")
            time.sleep(0.005)

    def _note_pids(self, names: list[str]) -> None:
        for process in json.loads(self._dev("ps", "--json")):
            if process["name"] in names and process["pid"]:
                self._pids[process["name"]] = process["pid"]

    def _dev(self, verb: str, *words: str) -> str:
        line = [str(self.program), "dev", verb, str(self.folder), *words]
        return subprocess.run(line, capture_output=True, text=True, check=True).stdout
