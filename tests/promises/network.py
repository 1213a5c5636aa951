"""Cuts between processes, made with nftables in a network namespace of this process's own."""

import ctypes
import os
import re
import shutil
import subprocess
from pathlib import Path

from .dev import FIRST_GROUP, DevPond

CLONE_NEWNET = 0x40000000
FIN_WAIT1 = "04"
DIALLED = re.compile(r"(0x\w+) \. (\d+) \. (\d+)")  # A client's mark, its port and its server's.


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


def closed_sockets() -> list[tuple[int, int]]:
    """The port of each, and its peer's."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return [(int(row[1][-4:], 16), int(row[2][-4:], 16)) for row in rows if row[3] == FIN_WAIT1]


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
                     *(f"add rule ip cuts sent {mark}" for mark in marks),
                     "add set ip cuts dialled "
                     "{ type mark . inet_service . inet_service; flags dynamic; size 1000000; }",
                     "add rule ip cuts sent ct state new "
                     "add @dialled { ct mark . tcp sport . tcp dport }"])

    def cut(self, senders: list[str], receivers: list[str]) -> None:
        """Loses all that `senders` send to `receivers`."""
        self._drop(senders, "dport", receivers)
        self._drop(receivers, "sport", senders)

    def cut_new(self, clients: list[str], servers: list[str]) -> None:
        """Spares the connections that are open, as a change to a firewall does."""
        self._drop(clients, "dport", servers, "ct state new")

    def heal(self) -> None:
        self._apply(["flush chain ip cuts arriving"])

    def end_closed_sockets(self, names: list[str]) -> None:
        """As their loss of power does. Otherwise they go on resending what a cut held up."""
        listed = subprocess.run(["nft", "list", "set", "ip", "cuts", "dialled"], check=True,
                                capture_output=True, text=True).stdout
        groups = {self._pond.group(name) for name in names}
        dialled = {(int(own), int(other)) for group, own, other in DIALLED.findall(listed)
                   if int(group, 16) in groups}
        served = {port for name in names for port in self._pond.ports[name]}
        for own, other in closed_sockets():
            if own in served or (own, other) in dialled:
                subprocess.run(["ss", "--kill", "--tcp", "state", "fin-wait-1",
                                f"sport = :{own} and dport = :{other}"],
                               check=True, capture_output=True)

    def _drop(self, clients: list[str], side: str, servers: list[str], only: str = "") -> None:
        groups = ",".join(str(self._pond.group(name)) for name in clients)
        ports = ",".join(str(port) for name in servers for port in self._pond.ports[name])
        self._apply([f"add rule ip cuts arriving {only} ct mark {{ {groups} }} "
                     f"tcp {side} {{ {ports} }} drop"])

    @staticmethod
    def _apply(lines: list[str]) -> None:
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)
