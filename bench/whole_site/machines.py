"""Machines in racks, as network namespaces. This process moves into one that routes among them."""

from __future__ import annotations

import ctypes
import os
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

LIBC = ctypes.CDLL(None)
CLONE_NEWNET = 0x40000000


def ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def enter_new_namespace() -> int:
    if LIBC.unshare(CLONE_NEWNET) != 0:
        raise SystemExit("run this as root: each machine gets a network namespace")
    ip("link set lo up")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


class Network:
    """Rack R has the addresses 10.R.0.0/16."""

    def __init__(self) -> None:
        self.namespace = enter_new_namespace()
        self.machines = 0
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def cut_off(self, rack: int) -> None:
        net = f"10.{rack}.0.0/16"
        ip(f"rule add pref 10 from {net} to {net} lookup main",
           f"rule add pref 11 from {net} blackhole", f"rule add pref 12 to {net} blackhole")


class Machine:
    def __init__(self, network: Network, rack: int) -> None:
        network.machines += 1
        link, net = f"port{network.machines}", f"10.{rack}.{network.machines}"
        self.rack, self.address, self._router = rack, f"{net}.2", network.namespace
        self._namespace = enter_new_namespace()
        LIBC.setns(self._router, CLONE_NEWNET)
        own = f"/proc/{os.getpid()}/fd/{self._namespace}"
        ip(f"link add {link} type veth peer name eth0 netns {own}",
           f"addr add {net}.1/24 dev {link}", f"link set {link} up mtu 9000")
        with self.entered():
            ip(f"addr add {net}.2/24 dev eth0", "link set eth0 up mtu 9000",
               f"route add default via {net}.1")

    @contextmanager
    def entered(self) -> Iterator[None]:
        LIBC.setns(self._namespace, CLONE_NEWNET)
        try:
            yield
        finally:
            LIBC.setns(self._router, CLONE_NEWNET)

    def connections_accepted(self) -> int:
        with self.entered():
            rows = Path("/proc/thread-self/net/snmp").read_text().splitlines()
        names, values = (row.split() for row in rows if row.startswith("Tcp:"))
        return int(values[names.index("PassiveOpens")])
