"""Whether the pool was full enough, by `status`, to explain an ENOSPC."""

import bisect
import json
from typing import Any

from .record import DONE, Command

FULL = 0.7  # Of a drive's pool. The rest is more than the reserves and hosts' parts.
LAG = 5.0  # For how long a pool that was full may go on refusing.


class Room:
    def __init__(self, commands: list[Command], copies: int) -> None:
        seen = sorted((command.end, fill) for command in commands
                      if command.words == ["status", "--json"] and command.outcome == DONE
                      and (fill := _fill(json.loads(command.output), copies)) is not None)
        self._times, self._fills = [end for end, _ in seen], [fill for _, fill in seen]

    def was_full(self, start: float, end: float) -> bool:
        """In any answer from the last before that time to the first after it."""
        first = bisect.bisect(self._times, start - LAG) - 1
        fills = self._fills[max(first, 0) : bisect.bisect(self._times, end) + 1]
        return max(fills, default=0.0) >= FULL


def _fill(status: Any, copies: int) -> float | None:
    """Of a drive, or else of the whole pool if room is kept back from that for a rebuild."""
    fill = _drive_fill(status, copies)
    if fill is None or not status.get("kept_back_bytes"):
        return fill
    used: int = status["pool"]["used_bytes"] + status["log"]["used_bytes"]
    return max(fill, used / int(status["pool"]["capacity_bytes"]))


def _drive_fill(status: Any, copies: int) -> float | None:
    """Of the fullest pool that a write needs, if it took its log and its part of a rebuild.

    That is the fullest of all, unless there are enough others that take writes.
    """
    nodes = [node for node in status["nodes"] if node.get("pool", {}).get("capacity_bytes")]
    running = max(1, sum(node["up"] for node in nodes))
    lost = status.get("pool", {}).get("degraded_bytes", 0) / running
    fills: list[float] = [
        (node["pool"]["used_bytes"] + node["log"]["used_bytes"] + lost)
        / node["pool"]["capacity_bytes"] for node in nodes]
    emptiest: dict[str, float] = {}  # Of each failure domain.
    for node, fill in zip(nodes, fills):
        if node["up"] and not node["draining"]:
            emptiest[node["domain"]] = min(fill, emptiest.get(node["domain"], fill))
    usable = sorted(emptiest.values())
    if len(usable) >= copies:
        return usable[copies - 1]
    return max(fills, default=None)
