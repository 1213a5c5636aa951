"""Cuts between processes, made with nftables in a network namespace of this process's own."""

import ctypes
import os
import shutil
import subprocess

from .dev import FIRST_GROUP, DevPond

CLONE_NEWNET = 0x40000000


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
    """Only for a process in which `enter_namespace` has succeeded.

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
        rules = []
        for clients, side, servers in ((senders, "dport", receivers),
                                       (receivers, "sport", senders)):
            groups = ",".join(str(self._pond.group(name)) for name in clients)
            ports = ",".join(str(port) for name in servers for port in self._pond.ports[name])
            rules.append(f"ct mark {{ {groups} }} tcp {side} {{ {ports} }} drop")
        self._apply([f"add rule ip cuts arriving {rule}" for rule in rules])

    def heal(self) -> None:
        self._apply(["flush chain ip cuts arriving"])

    @staticmethod
    def _apply(lines: list[str]) -> None:
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)
