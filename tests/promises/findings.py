"""The promises of docs/guarantees.md, and the tally of what was checked against each."""

import enum
from collections import Counter
from dataclasses import dataclass, field

from .record import NO_SPACE, Storm


class Promise(enum.Enum):
    DURABLE = "1  an acknowledged write survives"
    COPIES = "1a none is acknowledged by too few nodes"
    FRESH = "2  a read gives the latest write"
    INTACT = "2a and never bytes that nobody wrote there"
    STATUS = "2b what block status calls zeros is zeros"
    ONE_WRITER = "3  an old owner's writes never appear"
    BARRED = "3a an attachment that has ended never returns"
    VANISHED = "3b a client that vanishes soon lets go"
    HELD = "3c an active attachment is not lost"
    ADMITTED = "3d nothing opens but by a printed name"
    SINGLE = "3e a VM's name has one connection and process"
    SNAPSHOT = "4  a snapshot is one instant of its call"
    CLONES = "4a clones and rollbacks start from it, apart"
    BACKUPS = "4b a backup restores its snapshot exactly"
    PRIVATE = "4c a desktop's writes stay off hosts' disks"
    READ = "4d no snapshot is removed under a reader"
    OVERLOAD = "5  overload refuses, and loses nothing"
    NO_ERRORS = "6  a fault never becomes a guest's error"
    COMMANDS = "7  a command's answer is true"
    IDLE = "7a and it detaches no disk afterwards"
    LEFTOVERS = "7b imports and exports leave nothing behind"
    PRESENCE = "7c listings say truly who is up"
    PROGRESS = "8  all recovers unaided"
    SPACE = "8a the space of what is removed comes back"
    STORM = "9  all this holds of a storm's desktops"
    PAUSE = "10 a failed node holds up no request for long"
    FAILOVER = "11 a failed host's disks soon serve elsewhere"


@dataclass
class Findings:
    checked: Counter[Promise] = field(default_factory=Counter)
    faults: Counter[str] = field(default_factory=Counter)
    sightings: Counter[str] = field(default_factory=Counter)
    violations: list[tuple[Promise, str]] = field(default_factory=list)
    storms: list[Storm] = field(default_factory=list)
    seconds: float = 0.0
    faults_in_boots: int = 0
    waits: dict[str, list[float]] = field(default_factory=dict)  # The longest of each drill.

    def check(self, promise: Promise, kept: bool, *evidence: object) -> None:
        self.checked[promise] += 1
        if not kept:
            self.broken(promise, *evidence)

    def broken(self, promise: Promise, *evidence: object) -> None:
        self.violations.append((promise, " ".join(str(item)[:600] for item in evidence)))

    def report(self) -> str:
        lines = [f"{'Promise':48}{'Checked':>10}{'Violations':>12}"]
        examples = []
        for promise in Promise:
            found = [text for broken, text in self.violations if broken is promise]
            lines.append(f"{promise.value:48}{self.checked[promise]:10}{len(found):12}")
            examples += [f"VIOLATION of {promise.name}: {text}" for text in found[:5]]
        kinds = ", ".join(f"{kind} {count}" for kind, count in sorted(self.faults.items()))
        lines.append(f"{self.faults.total()} faults in {self.seconds:.0f} s: {kinds}")
        lines += [f"{count:>14,} {what}" for what, count in sorted(self.sightings.items())]
        lines += [f"Longest waits in {kind}: {', '.join(f'{wait:.3f}' for wait in waits)} s"
                  for kind, waits in sorted(self.waits.items())]
        if self.storms:
            lines.append(self._report_storms())
        return "\n".join(lines + examples)

    def _report_storms(self) -> str:
        whole = [storm for storm in self.storms if storm.read_back]
        full = sum(NO_SPACE in " ".join(storm.failures) for storm in self.storms)
        return (f"{len(whole)} storms of {sorted({storm.desktops for storm in whole})} desktops "
                f"booted for {sum(storm.seconds for storm in whole):.0f} s, took "
                f"{sum(storm.snapshots for storm in whole)} snapshots and read back "
                f"{sum(storm.read_back for storm in whole) / 2**30:.1f} GiB; "
                f"{len(self.storms) - len(whole)} more were cut short, {full} for want of room; "
                f"{self.faults_in_boots} faults met a boot")
