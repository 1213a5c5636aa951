"""The processes of one `millpond dev` cluster."""

import json
import os
import secrets
import shutil
import signal
import string
import subprocess
import time
from pathlib import Path

from .pond import Pond
from .process import deliver, thread_states
from .record import AWAY, ROLES, Demand, Fault, Recorder, Sighting
from .write_cache import WriteCache

FIRST_GROUP = 60_000
GUESTS_HOSTS = 3  # Any others serve only storms, and disks that fail over.
FIRST_RUN, RUN = 5_000, 40  # A node's shards and further drives listen on a run of ports.


class DevPond(Pond):
    """Only one thread starts and signals processes.

    With `marked`, each process runs under a group id of its own, by which a firewall knows it.
    With `volatile`, nodes and hosts keep their files under a `WriteCache`.
    """

    def __init__(self, program: Path, folder: Path, recorder: Recorder, marked: bool,
                 volatile: bool) -> None:
        super().__init__(program, folder / "millpond.toml", recorder)
        self.folder, self.marked, self.volatile = folder, marked, volatile
        self.caches: dict[str, WriteCache] = {}
        self.release: Path | None = None  # An earlier program, which makes the cluster.
        self.outdated: set[str] = set()  # The processes that still run that one.
        self.ports: dict[str, list[int]] = {}
        self.retired: str | None = None  # A node that is not part of the cluster now.
        self.racks = 0  # Over which each role is spread. With none, each node is a failure domain.
        self.environment = dict(os.environ)  # Of the processes that `start` starts.
        self._options: list[str] = []
        self._pids: dict[str, int] = {}
        self._left: dict[str, float] = {}  # When each that is away was last surely there.
        self._starters: list[subprocess.Popen[bytes]] = []

    def make(self, nodes: int, options: list[str]) -> None:
        """Leaves it stopped. The last of the guests' hosts is reached over TLS."""
        self._options = options
        self._dev("up", *options, "--nodes", str(nodes), program=self.release)
        self._note_ports()
        self.outdated = set(self.names() if self.release else [])
        self.down()
        self._label_racks()
        hosts = self.names("host")[:GUESTS_HOSTS]
        self.hosts = {host: self.folder / "run" / f"{host}.sock" for host in hosts}
        self._offer_tls(hosts[-1])
        self.tunnels = not self.release and bool(shutil.which("socat"))
        self.leave(self.names())

    def add_node(self) -> str:
        """Makes a new one, which is stopped again."""
        count = len(self.names("node"))
        self.leave([name := f"node{count}"])
        self._dev("up", *self._options, "--nodes", str(count + 1))
        self._note_ports()
        self._note_pids([name])
        self.kill([name])
        self._label_racks()
        return name

    def down(self) -> None:
        self.thaw(list(self._pids))
        self.come_back(list(self._left))
        for starter in self._starters:
            starter.kill()
            starter.wait()
        self._dev("down")
        self._pids.clear()
        for name in list(self.caches):
            self.unplug(name)

    def names(self, role: str = "") -> list[str]:
        return [name for name in self.ports if name.startswith(role) and name != self.retired]

    def rack_of(self, name: str) -> int:
        number = int(name.lstrip(string.ascii_lowercase))
        return number % self.racks if self.racks else number

    def rack_mates(self, name: str) -> list[str]:
        """Every process in its failure domain, itself too."""
        return [other for other in self.names() if self.rack_of(other) == self.rack_of(name)]

    def drives(self, node: str) -> dict[str, str]:
        """The name of each, and its folder within the node's."""
        more = self.tables("node")[node].get("drive", [])
        return {node: "", **{f"{node}.{number}": f"drive{number}" for number in more}}

    def files(self, name: str) -> Path:
        """Where a process's folder can be listed and copied."""
        return self.caches[name].beneath if name in self.caches else self.folder / name

    def unplug(self, name: str) -> Path:
        """The folder of a stopped process, to do anything with."""
        if cache := self.caches.pop(name, None):
            cache.remove()
        return self.folder / name

    def group(self, name: str) -> int:
        return FIRST_GROUP + list(self.ports).index(name)

    def start(self, names: list[str]) -> None:
        """Does not wait for them to serve, which other faults may prevent."""
        for name in names:
            if self.volatile and name.startswith(("node", "host")) and name not in self.caches:
                self.caches[name] = WriteCache(self.folder / name)
            program = self.release if self.release and name in self.outdated else self.program
            starter = subprocess.Popen(
                [program, "dev", "start", self.folder, name], stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL, env=self.environment,
                group=self.group(name) if self.marked else None)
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

    def cut_power(self, names: list[str]) -> None:
        """A process ends only once the file system has answered it, so it is waited for last."""
        self.demand_alive(names)
        self.leave(names)
        caches = {name: self.caches[name] for name in names if name in self.caches}
        for cache in caches.values():
            cache.order("cut")
        pids = [self._pids.pop(name) for name in names if name in self._pids]
        for pid in filter(thread_states, pids):
            os.kill(pid, signal.SIGKILL)
        for name, cache in caches.items():
            role = name.rstrip("0123456789")
            self.recorder.add(Sighting(f"unsynced sectors that {role}s lost",
                                       cache.order("restore")))
        deliver(signal.SIGKILL, pids)

    def reload(self, node: str) -> None:
        os.kill(self._pids[node], signal.SIGHUP)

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
                if self.marked and role == "node":
                    first = FIRST_RUN + RUN * int(name.removeprefix("node"))
                    self.ports[name] = sorted({*self.ports[name], *range(first, first + RUN)})
                    if "address" not in table:
                        self._set(role, name, f'address = "127.0.0.1:{first}"')

    def _label_racks(self) -> None:
        for node in self.names("node") if self.racks else []:
            self.config.write_text(self.config.read_text().replace(
                f'domain = "{node}"', f'domain = "rack{self.rack_of(node)}"'))

    def _set(self, role: str, name: str, lines: str) -> None:
        head = f"[{role}.{name}]\n"
        self.config.write_text(self.config.read_text().replace(head, f"{head}{lines}\n"))

    def _offer_tls(self, host: str) -> None:
        """On the host's own port number, at another loopback address."""
        self.hosts[host] = address = "127.0.0.2", self.ports[host][0]
        self.remote_key = self.folder / "keys.psk"
        self.remote_key.touch(0o600)
        self.remote_key.write_text(f"desks:{secrets.token_hex(32)}\n")
        self._set("host", host, f'remote_address = "{address[0]}:{address[1]}"\n'
                                f'remote_key_file = "{self.remote_key}"')

    def _signal(self, names: list[str], how: signal.Signals) -> None:
        deliver(how, [self._pids[name] for name in names if name in self._pids])

    def _note_pids(self, names: list[str]) -> None:
        for process in json.loads(self._dev("ps", "--json")):
            if process["name"] in names and process["pid"]:
                self._pids[process["name"]] = process["pid"]

    def _dev(self, verb: str, *words: str, program: Path | None = None) -> str:
        line = [str(program or self.program), "dev", verb, str(self.folder), *words]
        return subprocess.run(line, capture_output=True, text=True, check=True).stdout
