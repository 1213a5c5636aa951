"""Whether the pool was full enough, by `status`, to explain an ENOSPC."""

import bisect
import json
from typing import Any

from .record import DONE, Command

FULL = 0.6  # Of a drive's pool. The rest is more than the cleaner's reserve and hosts' parts.
LAG = 10.0  # For how long a pool that was full may go on refusing.


class Room:
    def __init__(self, commands: list[Command]) -> None:
        answers = [(command.end, json.loads(command.output)["nodes"]) for command in commands
                   if command.words == ["status", "--json"] and command.outcome == DONE]
        seen = sorted((end, fill) for end, nodes in answers if (fill := _fill(nodes)) is not None)
        self._times, self._fills = [end for end, _ in seen], [fill for _, fill in seen]

    def was_ample(self, start: float, end: float) -> bool:
        """In every answer from the last before that time to the first after it."""
        first = bisect.bisect(self._times, start - LAG) - 1
        fills = self._fills[max(first, 0) : bisect.bisect(self._times, end) + 1]
        return bool(fills) and max(fills) < FULL


def _fill(nodes: list[Any]) -> float | None:
    """Of the fullest pool, if it took all that is in the log beside it."""
    return max(((node["pool"]["used_bytes"] + node["log"]["used_bytes"])
                / node["pool"]["capacity_bytes"]
                for node in nodes if node.get("pool", {}).get("capacity_bytes")), default=None)
