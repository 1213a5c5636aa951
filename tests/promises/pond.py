"""A cluster as its users reach it: the command line, and each host's NBD server."""

import json
import os
import signal
import socket
import subprocess
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from .meddling import Meddling
from .record import DONE, OPEN, REFUSED, RELAYED, TOOL, UNANSWERED, VM, Command, Demand, Recorder

PROGRAM = Path(__file__).resolve().parents[2] / "build" / "millpond"
COMMAND_LIMIT = 120.0

Address = Path | tuple[str, int]  # A unix socket, or a port that needs TLS.

KIND_OPTIONS: dict[str, list[str]] = {VM: ["--qemu"], TOOL: [], RELAYED: ["--token"]}


class Name(NamedTuple):
    """What a client adds to the name of a disk or a snapshot. By default, nothing."""

    token: str = ""
    kind: str = TOOL


def printed_token(command: Command) -> str | None:
    """Of `disk attach` or `disk migrate`."""
    if command.outcome != DONE:
        return None
    return "".join(entry["export"] for entry in json.loads(command.output)).partition("~")[2]


class Pond:
    """Any thread may use it."""

    def __init__(self, program: Path, config: Path, recorder: Recorder,
                 clock: Callable[[], float] = time.monotonic) -> None:
        self.program, self.config, self.recorder, self.clock = program, config, recorder, clock
        self.hosts: dict[str, Address] = {}
        self.remote_key = Path()
        self.tunnels = False  # Whether guests may come through proxies.
        self.doubted: set[str] = set()  # Every word of the commands that were not answered.
        self.kept: dict[tuple[str, str], Name] = {}  # For the next pass over an export on a host.
        self.faults_end = 0.0  # Until then, faults that this process does not know of may go on.

    def tables(self, role: str) -> dict[str, dict[str, Any]]:
        """What the configuration says of each process of a role."""
        return dict(tomllib.loads(self.config.read_text()).get(role, {}))

    def is_remote(self, host: str) -> bool:
        return not isinstance(self.hosts[host], Path)

    def attach(self, export: str, host: str, kind: str, *options: str) -> Name | None:
        """A remote host's client is always relayed."""
        kind = RELAYED if self.is_remote(host) and "@" not in export else kind
        token = printed_token(self.command("disk", "attach", export, "--host", host, *options,
                                           *KIND_OPTIONS[kind], "--json"))
        return None if token is None else Name(token, kind)

    def migrate(self, disk: str, host: str, kind: str) -> Name | None:
        """Only a listing tells whether the destination is relayed because its source is."""
        kind = RELAYED if self.is_remote(host) else kind
        token = printed_token(self.command("disk", "migrate", disk, "--to", host,
                                           *KIND_OPTIONS[kind], "--json"))
        if not token or kind == RELAYED:
            return None if token is None else Name(token, kind)
        info = self.command("disk", "info", disk, "--json")
        clients = json.loads(info.output)["clients"] if info.outcome == DONE else []
        return next((Name(token, client["kind"]) for client in clients
                     if client["token"] == token), None)

    def connect(self, host: str) -> socket.socket:
        address = self.hosts[host]
        if isinstance(address, Path):
            stream = socket.socket(socket.AF_UNIX)
            stream.setblocking(False)
            stream.connect(str(address))
            return stream
        stream = socket.create_connection(address, timeout=1)
        stream.setblocking(False)
        # A machine that loses power closes nothing.
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_NODELAY, socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            stream.setsockopt(socket.IPPROTO_TCP, option, 1)
        return stream

    def line(self, *words: str) -> list[str]:
        return [str(self.program), "--config", str(self.config), *words]

    def command(self, *words: str, meddling: Meddling | None = None) -> Command:
        start = self.clock()
        with subprocess.Popen(self.line(*words), stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              text=True, process_group=0) as child:
            if meddling and (fault := meddling.strike(child)):
                self.recorder.add(fault)
            try:
                output, errors = child.communicate(timeout=COMMAND_LIMIT)
                status: int | None = child.returncode
            except subprocess.TimeoutExpired:
                os.killpg(child.pid, signal.SIGKILL)
                output, errors, status = "", "it hung", None
        output += errors if status != 0 else ""
        outcome = DONE if status == 0 else REFUSED if status == 1 else UNANSWERED
        command = Command(list(words), start, self.clock(), outcome, output)
        self.recorder.add(command)
        if outcome == UNANSWERED:
            self.doubted.update(words)
        fitting = [0, 3 if OPEN in output else 1, *(meddling.statuses() if meddling else [])]
        if status not in fitting:
            self.recorder.add(Demand(f"{words} exits {fitting}", start, command.end, False, output))
        return command

    def is_healthy(self) -> bool:
        status = self.command("status", "--json")
        return status.outcome == DONE and json.loads(status.output)["health"] == "ok"

    def etcd_is_whole(self) -> bool:
        """Whether every member answers a linearizable read, which a learner does not."""
        certs = self.config.parent / "certs"
        endpoints = ",".join(table["address"] for table in self.tables("etcd").values())
        line = ["etcdctl", f"--endpoints={endpoints}", f"--cacert={certs}/ca.crt",
                f"--cert={certs}/client.crt", f"--key={certs}/client.key", "endpoint", "health"]
        return subprocess.run(line, capture_output=True).returncode == 0
