"""Cuts between processes, made with nftables in a network namespace of this process's own."""

import ctypes
import os
import shutil
import subprocess
from pathlib import Path

from .dev import FIRST_GROUP, DevPond

CLONE_NEWNET = 0x40000000
FIN_WAIT1 = "04"


def enter_namespace() -> bool:
    """Leaves the machine's network for an empty one, if allowed. Call it before any thread starts.

    Root is needed, because processes are told apart by their group ids.
    """
    if os.geteuid() != 0 or not shutil.which("nft") or not shutil.which("ip"):
        return False
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        return False
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return True


class Network:
    """Only for a process in which `enter_namespace` has succeeded, and before the pond starts.

    Each connection is marked with its client's group id, and its server is known by the port.
    Packets are dropped on arrival, so that their sender is told nothing.
    """

    def __init__(self, pond: DevPond) -> None:
        assert pond.marked
        self._pond = pond
        groups = range(FIRST_GROUP, FIRST_GROUP + len(pond.ports) + 1)  # A node may be added.
        marks = [f"ct state new meta skgid {group} ct mark set {group}" for group in groups]
        self._apply(["add table ip cuts",
                     "add chain ip cuts sent { type filter hook output priority 0; }",
                     "add chain ip cuts arriving { type filter hook input priority 0; }",
                     *(f"add rule ip cuts sent {mark}" for mark in marks)])

    def cut(self, senders: list[str], receivers: list[str]) -> None:
        """Loses all that `senders` send to `receivers`."""
        self._drop(senders, "dport", receivers)
        self._drop(receivers, "sport", senders)

    def cut_new(self, clients: list[str], servers: list[str]) -> None:
        """Spares the connections that are open, as a change to a firewall does."""
        self._drop(clients, "dport", servers, "ct state new")

    def heal(self) -> None:
        self._apply(["flush chain ip cuts arriving"])

    @staticmethod
    def is_drained() -> bool:
        """Whether no closed socket still resends what a cut held up, as it would after a kill."""
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        return not any(row[3] == FIN_WAIT1 and int(row[4].partition(":")[0], 16) > 1
                       for row in rows)

    @staticmethod
    def end_closed_sockets() -> None:
        """As a loss of power does. Otherwise they go on resending what a cut held up."""
        subprocess.run(["ss", "--kill", "--tcp", "state", "fin-wait-1"], check=True,
                       capture_output=True)

    def _drop(self, clients: list[str], side: str, servers: list[str], only: str = "") -> None:
        groups = ",".join(str(self._pond.group(name)) for name in clients)
        ports = ",".join(str(port) for name in servers for port in self._pond.ports[name])
        self._apply([f"add rule ip cuts arriving {only} ct mark {{ {groups} }} "
                     f"tcp {side} {{ {ports} }} drop"])

    @staticmethod
    def _apply(lines: list[str]) -> None:
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)
