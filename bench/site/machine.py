"""The Millpond processes of one machine of a benchmark's cluster."""

from __future__ import annotations

import argparse
import errno
import http.client
import json
import math
import resource
import shutil
import socket
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path
from typing import IO, Any, Callable

IDLE_PER_HOST = 30
FIRST_PORT = 7500  # each process has the next three: two to serve on, and one for metrics


def copy_with_times(lines: IO[bytes], file: Path) -> None:
    with open(file, "ab", buffering=0) as log:
        for line in lines:
            log.write(b"%.2f %s" % (time.time(), line))


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.config = options.data / "config" / "millpond.toml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.roles: list[tuple[str, str]] = []
        self.tables: dict[str, dict[str, Any]] = {}
        self.idle_hosts: dict[str, int] = {}  # how many idle disks each is to hold
        self.all_hosts = 0
        self._plan_founders()
        if options.me in options.nodes:
            self._plan_node()
        self._plan_hosts()

    def _plan_founders(self) -> None:
        founded = tomllib.loads((self.options.founded / "millpond.toml").read_text())
        self.tables["cluster"] = founded["cluster"] | {"commit_memory": True}
        address, port = next(iter(founded["manager"].values()))["address"].split(":")
        self.leader = (address, int(port))
        self.leads = address == self.options.me
        for name, manager in founded["manager"].items():
            self.tables[f"manager.{name}"] = manager
            etcd = founded["etcd"][name] | {"dir": str(self.options.data / "etcd")}
            self.tables[f"etcd.{name}"] = etcd
            if manager["address"].partition(":")[0] == self.options.me:
                self.roles += [("etcd", name), ("manager", name)]

    def _add(self, role: str, name: str, addresses: list[str], table: dict[str, str]) -> None:
        port = FIRST_PORT + 3 * len(self.roles)
        for i, key in enumerate(addresses):
            table[key] = f"{self.options.me}:{port + i}"
        table["metrics_address"] = f"{self.options.me}:{port + 2}"
        self.tables[f"{role}.{name}"] = table
        self.roles.append((role, name))

    def _plan_node(self) -> None:
        options = self.options
        number = options.nodes.index(options.me)
        name, domain = f"node-{number}", f"rack-{number % (options.domains or len(options.nodes))}"
        table = {"domain": domain, "log_size": options.log_size, "pool_size": options.pool_size}
        table |= {part: str(options.data / part) for part in ("log", "pool")}
        self._add("node", name, ["log_address", "pool_address"], table)

    def _plan_hosts(self) -> None:
        options = self.options
        shards = len(options.hosts)
        for shard, address in enumerate(options.hosts):
            desktops = len(range(shard, options.desktops, shards))
            busy = math.ceil(desktops / options.desktops_per_host)
            # The storm fills hosts in the order of their names, so the idle ones come last.
            disks = {f"host-{shard}-{i}": 0 for i in range(busy)}
            for first in range(shard * IDLE_PER_HOST, options.idle, shards * IDLE_PER_HOST):
                disks[f"idle-{shard}-{len(disks)}"] = min(IDLE_PER_HOST, options.idle - first)
            self.all_hosts += len(disks)
            if address != options.me:
                continue
            self.idle_hosts = {name: count for name, count in disks.items() if count}
            for name in disks:
                table = {"socket": f"{options.data}/{name}.sock", "memory": options.host_memory}
                if options.host_cache:
                    table["cache"] = f"{options.data}/{name}.cache"
                    table["cache_size"] = options.host_cache
                self._add("host", name, ["address"], table)

    def start_roles(self) -> None:
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        shutil.copytree(self.options.founded, self.config.parent)
        for key in self.config.parent.rglob("*.key"):
            key.chmod(0o600)
        with open(self.config, "w") as config:
            for title, table in self.tables.items():
                print(f"[{title}]", file=config)
                for key, value in table.items():
                    print(f"{key} = {json.dumps(value)}", file=config)
        for role, name in self.roles:
            self.start(name if role in ("node", "host") else role, [role, "--name", name])

    def restart_hosts(self) -> None:
        hosts = [name for role, name in self.roles if role == "host"]
        for name in hosts:
            self.processes[name].terminate()
        for name in hosts:
            self.processes[name].wait()
            self.start(name, ["host", "--name", name])

    def _command(self, arguments: list[str]) -> list[str]:
        return ["millpond", "--config", str(self.config), *arguments]

    def start(self, name: str, arguments: list[str], output: IO[str] | None = None) -> None:
        self._spawn(name, self._command(arguments), output)

    def start_probe(self, arguments: list[str], output: IO[str] | None = None) -> None:
        program = str(Path(__file__).with_name("probe"))
        self._spawn(f"probe-{arguments[0]}", [program, *arguments], output)

    def _spawn(self, name: str, command: list[str], output: IO[str] | None) -> None:
        file = self.options.out / f"{name}.log"
        if name == "client":
            self.processes[name] = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE)
            progress = self.processes[name].stderr
            threading.Thread(target=copy_with_times, args=(progress, file)).start()
            return
        with open(file, "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=output or log, stderr=log)

    def kill(self, names: list[str]) -> None:
        ours = [self.processes[name] for name in names if name in self.processes]
        for process in ours:
            process.kill()
        for process in ours:
            process.wait()

    def ask(self, *arguments: str) -> str:
        command = self._command(list(arguments))
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def disks(self, prefix: str) -> list[str]:
        return [disk["name"] for disk in json.loads(self.ask("disk", "ls", prefix, "--json"))]

    def announce(self, name: str) -> None:
        """Makes a disk of that name, however busy the managers are."""

        def created() -> bool:
            try:
                self.ask("disk", "create", name, "--size", "1M")
            except subprocess.CalledProcessError as error:
                print(error.stderr.strip(), file=sys.stderr)
                return name in self.disks(name)
            return True

        self.wait(created, 300, f"{name} to be made")

    def whole(self) -> bool:
        status = json.loads(self.ask("status", "--json"))
        up = [sum(each["up"] for each in status[role]) for role in ("nodes", "hosts")]
        return status["health"] == "ok" and up == [len(self.options.nodes), self.all_hosts]

    def leader_has_gone(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(self.leader) == errno.ECONNREFUSED

    def wait(self, done: Callable[[], bool], seconds: float, what: str) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            try:
                if done():
                    return
            except subprocess.CalledProcessError:
                pass  # no manager is up yet
            time.sleep(1.5)
        raise TimeoutError(f"waited {seconds} s for {what}")

    def save_state(self, second: int) -> None:
        """It does not wait, since the cluster may be in trouble."""
        for arguments in (["status"], ["slow", "--last", "20"]):
            with open(self.options.out / f"{arguments[0]}-{second:04}.txt", "w") as report:
                subprocess.Popen(self._command(arguments), stdout=report, stderr=report)

    def save_slow_requests(self) -> None:
        command = self._command(["slow", "--last", str(self.options.seconds), "--count", "30"])
        with open(self.options.out / "slow.txt", "w") as report:
            # It exits with 1 if a host was killed.
            subprocess.run(command, stdout=report, stderr=report)

    def save_metrics(self) -> None:
        for role, name in self.roles:
            if role in ("node", "host") and self.processes[name].poll() is None:
                address = self.tables[f"{role}.{name}"]["metrics_address"]
                server = http.client.HTTPConnection(address)
                server.request("GET", "/metrics")
                (self.options.out / f"{name}.metrics").write_bytes(server.getresponse().read())
