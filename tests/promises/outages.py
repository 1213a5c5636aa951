"""Whether faults had taken out enough of a cluster to explain a refusal."""

from .record import ENDING, Fault

RESTART = 2.0  # A role that is started again does not serve at once.
NEEDS = {"host": ("manager",), "manager": ("etcd",), "etcd": ("etcd", "manager")}


def no_host(faults: list[Fault], start: float, end: float) -> bool:
    return _lost(faults, "host", start, end)


def no_manager(faults: list[Fault], start: float, end: float) -> bool:
    return _lost(faults, "manager", start, end) or _lost(faults, "etcd", start, end)


def _lost(faults: list[Fault], role: str, start: float, end: float) -> bool:
    """All of a role's processes at one instant, or for etcd a majority."""
    everyone = {name for fault in faults for name in fault.targets if name.startswith(role)}
    enough = len(everyone) // 2 + 1 if role == "etcd" else max(1, len(everyone))
    near = [fault for fault in faults if fault.start < end and start < fault.end + RESTART]
    return any(len({name for fault in near if fault.start <= instant < fault.end + RESTART
                    for name in _victims(fault, role)}) >= enough
               for instant in (max(start, fault.start) for fault in near))


def _victims(fault: Fault, role: str) -> list[str]:
    """A cut counts only if it parts them from a role that they need."""
    names = fault.targets if fault.kind in (*ENDING, "freeze") else []
    if "from" in fault.targets:
        at = fault.targets.index("from")
        left, right = fault.targets[:at], fault.targets[at + 1 :]
        if any(name.startswith(NEEDS[role]) for name in right):
            names = left
        elif sum(name.startswith(NEEDS[role]) for name in left) > 1:
            names = right
    return [name for name in names if name.startswith(role)]
