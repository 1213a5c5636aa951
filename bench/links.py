"""Caps the links of processes on one machine, in a network namespace of the benchmark's own."""

from __future__ import annotations

import ctypes
import re
import subprocess

CLONE_NEWNET = 0x40000000
SWITCH_BUFFER_SECONDS = 0.01


def shell(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def enter_namespace() -> None:
    """Leaves the machine's network for an empty one. Call it before any thread starts."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise SystemExit("this needs root, to make a network namespace")
    shell("ip link set lo up mtu 9000")


def ports_of(pid: int) -> list[str]:
    """Those on which it listens."""
    return sorted(set(re.findall(rf":(\d+) .*pid={pid},", shell("ss -Hltunp"))))


class Links:
    """For use after enter_namespace()."""

    def __init__(self) -> None:
        self._queues = 0

    def cap(self, pid: int, bytes_per_second: int) -> None:
        """Each way, with one queue for all connections to its ports, as on a switch's port."""
        if self._queues == 0:
            shell("tc qdisc add dev lo root handle 1: htb")
        buffer = max(round(bytes_per_second * SWITCH_BUFFER_SECONDS), 128 * 1024)
        ports = ports_of(pid)
        for side in ("dport", "sport"):
            self._queues += 1
            queue = f"1:{self._queues}"
            shell(f"tc class add dev lo parent 1: classid {queue} htb rate {bytes_per_second}bps "
                  "burst 128k cburst 128k quantum 65536")
            shell(f"tc qdisc add dev lo parent {queue} bfifo limit {buffer}")
            for port in ports:
                shell(f"tc filter add dev lo parent 1: protocol ip prio 1 u32 "
                      f"match ip {side} {port} 0xffff flowid {queue}")

    def lift(self) -> None:
        if self._queues > 0:
            shell("tc qdisc del dev lo root")
        self._queues = 0
