"""A site's processes in four racks. Each node has a machine, and a rack's hosts share one."""

from __future__ import annotations

import base64
import http.client
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
import tomllib
from collections import Counter
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable

from procfs import task
from scratch_cluster import wait_until

from .machines import Machine, Network

RACKS = 4
REPAIR_DELAY = 12
SAMPLE = re.compile(r'^millpond_(\w+)\{(?:.*,)?\w+="([^"]*)"\} (\S+)', re.M)
DISK_NAME = re.compile(rb"desk\d+-\d+")


@dataclass(frozen=True)
class Scenario:
    """How a rack is lost."""

    tail_bytes: int
    platform: str  # see --help
    suspects_after: float


def as_toml(tables: dict[str, dict[str, Any]]) -> str:
    return "".join(f"[{title}]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in table.items())
                   for title, table in tables.items())


def tied(*command: object) -> list[str]:
    """A command whose process ends with this one."""
    return ["setpriv", "--pdeathsig", "KILL", *map(str, command)]


@dataclass(eq=False)
class Server:
    role: str
    name: str
    machine: Machine
    command: list[str]
    log: Path
    metrics_port: int = 0
    process: subprocess.Popen[bytes] | None = None
    log_read: int = 0

    def start(self) -> None:
        with self.machine.entered(), self.log.open("a") as log:
            self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log,
                                            stderr=log, process_group=0)

    def news(self) -> str:
        """The whole lines that it has logged since the last call."""
        if self.log.stat().st_size == self.log_read:
            return ""
        with self.log.open("rb") as log:
            log.seek(self.log_read)
            lines, end, _ = log.read().rpartition(b"\n")
        self.log_read += len(lines + end)
        return lines.decode(errors="replace")

    def counters(self) -> Counter[tuple[str, str]]:
        """Its metrics that only rise, by their name and their last label."""
        address = self.machine.address
        with socket.create_connection((address, self.metrics_port), 30) as link:
            link.sendall(f"GET /metrics HTTP/1.1\r\nHost: {address}\r\n"
                         "Connection: close\r\n\r\n".encode())
            samples = SAMPLE.findall(link.makefile().read())
        return Counter({(name, label): round(float(value) * (1000 if "seconds" in name else 1))
                        for name, label, value in samples if name.endswith(("_total", "_sum"))})

    def cpu_seconds(self) -> float:
        if not self.process:
            return 0
        pid = self.process.pid
        children = Path(f"/proc/{pid}/task").glob("*/children")
        pids = [pid, *(int(child) for file in children for child in file.read_text().split())]
        return sum(task(each).cpu_seconds for each in pids)


def send(number: int, servers: Iterable[Server]) -> None:
    for server in servers:
        if server.process:
            os.killpg(server.process.pid, number)


def kill(servers: list[Server]) -> None:
    send(signal.SIGKILL, servers)
    for server in servers:
        if server.process:
            server.process.wait()
        server.process = None


class Site:
    def __init__(self, program: str, folder: Path, credentials: bool, log_size: str,
                 scenario: Scenario) -> None:
        self.program, self.folder, self.scenario = program, folder, scenario
        self._log_size = log_size
        self.config = folder / "etc" / "millpond.toml"
        self.network = Network()
        self.servers: list[Server] = []
        (folder / "logs").mkdir()
        self._host_machines = [Machine(self.network, rack) for rack in range(RACKS)]
        self._issues_credentials = credentials and "--host-only" in self.cli("invite", "--help")
        self._found({f"m{rack}": Machine(self.network, rack) for rack in range(3)})

    def _found(self, founders: dict[str, Machine]) -> None:
        with founders["m0"].entered():
            self.cli("init", *(f"{name}={machine.address}" for name, machine in founders.items()),
                     "--no-node", "--no-host", "--data", self.folder / "first")
        first = tomllib.loads(self.config.read_text())
        tables = {"cluster": first["cluster"] | {"repair_delay": f"{REPAIR_DELAY}s",
                                                 "commit_memory": False}}
        for name in founders:
            tables[f"etcd.{name}"] = first["etcd"][name] | {"dir": str(self.folder / name)}
            tables[f"manager.{name}"] = first["manager"][name] | {"metrics_address": "off",
                                                                  "page_address": "off"}
        self.config.write_text(as_toml(tables))
        for name, machine in founders.items():
            self._add("etcd", name, machine, {})
            self._add("manager", name, machine, {})

    def _add(self, role: str, name: str, machine: Machine, table: dict[str, Any],
             metrics_port: int = 0) -> Server:
        config = self.config
        if table:
            config = config.with_stem(name)
            table["metrics_address"] = f"{machine.address}:{metrics_port}"
            config.write_text(self.config.read_text() + as_toml({f"{role}.{name}": table}))
        command = tied(self.program, "--config", config, role, "--name", name)
        log = self.folder / "logs" / f"{role}-{name}.log"
        self.servers.append(Server(role, name, machine, command, log, metrics_port))
        return self.servers[-1]

    def add_node(self) -> Server:
        number = len(self.all("node"))
        name, machine = f"n{number:02}", Machine(self.network, number % RACKS)
        return self._add("node", name, machine, {
            "log_address": f"{machine.address}:7401", "pool_address": f"{machine.address}:7402",
            "log": f"{self.folder}/{name}/log", "pool": f"{self.folder}/{name}/pool",
            "log_size": self._log_size, "pool_size": "64G", "cache": "16M", "shards": 2,
            "domain": f"rack{machine.rack}"}, 7412)

    def add_host(self) -> Server:
        number = len(self.all("host"))
        name, port = f"h{number:03}", 22000 + 2 * number
        machine = self._host_machines[number % RACKS]
        return self._add("host", name, machine, {
            "address": f"{machine.address}:{port}", "socket": f"{self.folder}/{name}.sock",
            "memory": "2G" if self.scenario.tail_bytes else "96M", "cache": "off",
            **self._credential_for(name)}, port + 1)

    def _credential_for(self, host: str) -> dict[str, str]:
        if not self._issues_credentials:
            return {}
        file = self.folder / f"{host}.credential"
        file.touch(0o600)
        invitation = json.loads(self.cli("invite", host, "--host-only"))
        file.write_text(invitation["secrets"]["credential"])
        return {"credential_file": str(file)}

    def all(self, *roles: str) -> list[Server]:
        return [server for server in self.servers if server.role in roles]

    def rack(self, number: int) -> list[Server]:
        return [server for server in self.servers if server.machine.rack == number]

    def cli(self, *words: object) -> str:
        return subprocess.run(tied(self.program, "--config", self.config, *words), check=True,
                              capture_output=True, text=True).stdout

    def start(self, servers: list[Server]) -> None:
        """Waits by their logs, since `status` would be a load of its own."""
        for server in servers:
            server.start()
        for server in servers:
            if server.role in ("node", "host"):
                wait_until(lambda: " serves " in server.news(), f"the start of {server.name}")

    def await_quiet_managers(self, words: str, seconds: float) -> None:
        """Waits until a manager has logged those words, and none has again for so long."""
        def said() -> bool:
            return words in "".join(manager.news() for manager in self.all("manager"))

        wait_until(said, f"a manager saying '{words}'")
        time.sleep(seconds)
        while said():
            time.sleep(seconds)

    def address_of(self, server: Server) -> str:
        return str(tomllib.loads(self.config.read_text())[server.role][server.name]["address"])

    def _ask_etcd(self, member: Server, path: str, body: object = None) -> bytes:
        certs = self.config.parent / "certs"
        tls = ssl.create_default_context(cafile=certs / "ca.crt")
        tls.load_cert_chain(certs / "client.crt", certs / "client.key")
        with closing(http.client.HTTPSConnection(self.address_of(member), context=tls)) as link:
            link.request("POST" if body else "GET", path, json.dumps(body) if body else None)
            return link.getresponse().read()

    def rack_of_etcd_leader(self) -> int:
        return next(member.machine.rack for member in self.all("etcd")
                    if b"etcd_server_is_leader 1" in self._ask_etcd(member, "/metrics"))

    def commits_by_disk(self, member: Server) -> dict[str, int]:
        """How often each desktop's record has been written, by etcd's own count."""
        keys = {"key": b"millpond/disk/", "range_end": b"millpond/disk0"}
        found = json.loads(self._ask_etcd(
            member, "/v3/kv/range", {k: base64.b64encode(v).decode() for k, v in keys.items()}))
        names = (DISK_NAME.search(base64.b64decode(entry["value"])) for entry in found["kvs"])
        return {name[0].decode(): int(entry["version"])
                for name, entry in zip(names, found["kvs"]) if name}

    def connections_to_nodes(self) -> int:
        return sum(node.machine.connections_accepted() for node in self.all("node"))
