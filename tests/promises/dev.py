"""The processes of one `millpond dev` cluster."""

import json
import secrets
import signal
import subprocess
import time
from pathlib import Path

from .pond import Pond
from .process import deliver, thread_states
from .record import AWAY, ROLES, Demand, Fault, Recorder

FIRST_GROUP = 60_000


class DevPond(Pond):
    """Only one thread starts and signals processes.

    With `marked`, each process runs under a group id of its own, by which a firewall knows it.
    """

    def __init__(self, program: Path, folder: Path, recorder: Recorder, marked: bool) -> None:
        super().__init__(program, folder / "millpond.toml", recorder)
        self.folder, self.marked = folder, marked
        self.ports: dict[str, list[int]] = {}
        self.retired: str | None = None  # A node that is not part of the cluster now.
        self._options: list[str] = []
        self._pids: dict[str, int] = {}
        self._left: dict[str, float] = {}  # When each that is away was last surely there.
        self._starters: list[subprocess.Popen[bytes]] = []

    def make(self, nodes: int, options: list[str]) -> None:
        """Leaves it stopped. The last host is reached over TLS."""
        self._dev("up", *options, "--nodes", str(nodes))
        self._options = options
        self._note_ports()
        self.down()
        self.hosts = {host: self.folder / "run" / f"{host}.sock" for host in self.names("host")}
        self._offer_tls(self.names("host")[-1])
        self.leave(self.names())

    def add_node(self) -> str:
        """Makes a new one, which is stopped again."""
        count = len(self.names("node"))
        self.leave([name := f"node{count}"])
        self._dev("up", *self._options, "--nodes", str(count + 1))
        self._note_ports()
        self._note_pids([name])
        self.kill([name])
        return name

    def down(self) -> None:
        self.thaw(list(self._pids))
        self.come_back(list(self._left))
        for starter in self._starters:
            starter.kill()
            starter.wait()
        self._dev("down")
        self._pids.clear()

    def names(self, role: str = "") -> list[str]:
        return [name for name in self.ports if name.startswith(role) and name != self.retired]

    def group(self, name: str) -> int:
        return FIRST_GROUP + list(self.ports).index(name)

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
            self.come_back([name])
        self.demand_alive(names)

    def kill(self, names: list[str], how: signal.Signals = signal.SIGKILL) -> None:
        self.demand_alive(names)
        self.leave(names)
        self._signal(names, how)
        for name in names:
            self._pids.pop(name, None)

    def freeze(self, names: list[str]) -> None:
        self.leave(names)
        self._signal(names, signal.SIGSTOP)

    def thaw(self, names: list[str]) -> None:
        self._signal(names, signal.SIGCONT)
        self.come_back(names)

    def leave(self, names: list[str]) -> None:
        for name in names:
            self._left.setdefault(name, time.monotonic())

    def come_back(self, names: list[str]) -> None:
        for name in names:
            if name in self._left:
                self.recorder.add(Fault(AWAY, [name], self._left.pop(name), time.monotonic()))

    def demand_alive(self, names: list[str]) -> None:
        for name in names:
            now, alive = time.monotonic(), bool(thread_states(self._pids.get(name, 0)))
            self.recorder.add(Demand(f"{name} runs until it is stopped", now, now, alive))

    def _note_ports(self) -> None:
        for role in ROLES:
            for name, table in self.tables(role).items():
                addresses = [value for key, value in table.items() if key.endswith("address")]
                self.ports[name] = [int(address.rpartition(":")[2]) for address in addresses]

    def _offer_tls(self, host: str) -> None:
        """On the host's own port number, at another loopback address."""
        self.hosts[host] = address = "127.0.0.2", self.ports[host][0]
        self.remote_key = self.folder / "keys.psk"
        self.remote_key.touch(0o600)
        self.remote_key.write_text(f"desks:{secrets.token_hex(32)}\n")
        self.config.write_text(self.config.read_text().replace(
            f"[host.{host}]\n", f'[host.{host}]\nremote_address = "{address[0]}:{address[1]}"\n'
                                f'remote_key_file = "{self.remote_key}"\n'))

    def _signal(self, names: list[str], how: signal.Signals) -> None:
        deliver(how, [self._pids[name] for name in names if name in self._pids])

    def _note_pids(self, names: list[str]) -> None:
        for process in json.loads(self._dev("ps", "--json")):
            if process["name"] in names and process["pid"]:
                self._pids[process["name"]] = process["pid"]

    def _dev(self, verb: str, *words: str) -> str:
        line = [str(self.program), "dev", verb, str(self.folder), *words]
        return subprocess.run(line, capture_output=True, text=True, check=True).stdout
