"""Heartbeats that a cut held up, and that TCP delivers after their sender has stopped."""

from collections import defaultdict

from .record import AWAY, ENDING, Command, Fault

LEAVING = 1.5  # A process that is AWAY so soon before it stops was not cut off.
BURST = 2.0  # For how long one heartbeat can make its sender look up.


class Echoes:
    """Each manager may hear one, after the cut and within as long again as the cut lasted."""

    def __init__(self, faults: list[Fault]) -> None:
        self._faults = faults
        self._managers = len({name for fault in faults for name in fault.targets
                              if name.startswith("manager")}) or 1
        self._heard: dict[tuple[str, float], list[float]] = defaultdict(list)

    def explain(self, name: str, stop: Fault, command: Command) -> bool:
        """Commands must come in the order of their ends."""
        if not any(cut.end < command.end and command.start < cut.end + (cut.end - cut.start)
                   for cut in self._cuts(name, stop)):
            return False
        heard = self._heard[name, stop.start]
        if not heard or heard[-1] + BURST < command.end:
            heard.append(command.end)
        return len(heard) <= self._managers

    def _cuts(self, name: str, stop: Fault) -> list[Fault]:
        """Those that blocked a connection which the process still had when it stopped."""
        own = [fault for fault in self._faults if name in fault.targets]
        spans = sorted((fault for fault in own if fault.kind == AWAY), key=lambda span: span.start)
        first_heard = spans[0].end if spans else 0.0
        for span in spans:
            if span.start <= first_heard:
                first_heard = max(first_heard, span.end)
        return [cut for cut in spans
                if first_heard < cut.start < stop.start and stop.kind != "power loss"
                and not any(_rules_out(fault, cut, stop) for fault in own)]


def _rules_out(fault: Fault, cut: Fault, stop: Fault) -> bool:
    if fault.kind in (*ENDING, "freeze", "cut new") and (
            fault.start - LEAVING < cut.start < fault.end):
        return True  # It was away for this reason.
    if fault.kind == "add node":
        return fault.start < cut.end < fault.end
    return fault.kind in ENDING and cut.start < fault.start < stop.start
