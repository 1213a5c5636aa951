"""What clients sent and got back, and what was done to the cluster: all that the checker sees.

Times are seconds on one monotonic clock. A start is taken before sending and an end after
receiving, so the true instant of anything lies between them. Places are in sectors.
"""

import json
import math
import re
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar, get_args

DONE = "done"
REFUSED = "refused"
UNANSWERED = "unanswered"

OPEN = "may have been carried out"  # What the error of an UNANSWERED command says.
STILL_OPEN = "or may yet be"
NO_MANAGER = "no manager can serve"
TAKEN, MISSING = "exists", "there is no"  # What the refusal of a name says.
IMPORTING = "importing-"
STORMS = "storm-"  # Of the disks of `bench storm`, which an outage can keep it from removing.
STORM_NAME = rf"{STORMS}[0-9a-f]+"  # How all the disks of one storm begin.
TENANT = "acme"
LOOKALIKE = "importing-1@exporting-1"  # A user's disk and snapshot, which must stay.
TEMPORARY = re.compile(r"(?:^|@)(import|export)ing-(?!1\b)")
IN_USE = "in use"
UNATTACHED = "has no attachment"  # What a host says of a name that leads nowhere.
NO_HOST = "no host is up"
NO_SOCKET = "no host's socket is open"
NO_ETCD = "etcd does not answer"
NO_STORE = "the metadata store is unavailable"
UNKNOWN = "knows no node or host"  # What `status` says before its manager has read etcd.
NO_SPACE = "No space left on device"

LITTER_LIFE = 40.0  # For how long a healthy cluster may keep an ended command's temporary.
HOLD = 77.0  # For how long a client that has vanished may keep its disk.

VM, TOOL, RELAYED = "vm", "tool", "relayed"  # The kinds of attachment.
ID_DIGITS = 32  # Of an attachment. A snapshot's token has fewer.

ROLES = ("etcd", "manager", "node", "host")
ENDING = ("kill", "kill all", "stop", "power loss")  # After these, a process is started again.
AWAY = "away"  # No fault, but all the time for which one may have kept a process from a manager.
EMPTIED = "emptied etcd"  # Its members run, and have no metadata until that is recovered.
DRILL = "drill"  # From just before the cluster's only fault, until it is healed.
SLOW = "slow drive"  # It works, so this excuses nothing.
UNREADABLE = "read errors"  # Of a node's pools.
HOG = "hog"  # A client was filling the pool.
DRAINED = "remove drained"  # A node that still runs is being removed.
UPGRADE = "upgrade"  # A process changed to the new program.
SKEW = 0.25  # Machines' clocks must agree within this.

ROLL_CALLS = [["status", "--json"], ["host", "ls", "--json"], ["node", "ls", "--json"]]

CALM = "every guest writes"  # The demand after which nothing but commands moves a disk.
TIDY = "nothing temporary is left"
CLEARED = "no disk of a storm is left, or it can be removed"
EMPTY = "the pool is empty once all is removed"

Run = tuple[int, int, int]  # First sector, end sector, and the stamp that they all bear.


@dataclass
class Connection:
    """One attempt to open an export. It was open from `opened` until the client saw it end."""

    id: int
    export: str
    host: str
    start: float
    opened: float | None = None
    end: float = 0.0
    error: str = ""
    dropped: bool = False  # Whether it was the host that ended it.
    sectors: int = 0  # The size that it was told.
    vanished: bool = False  # Whether the client fell silent at `end`, and closed nothing.
    token: str = ""  # What follows `~` in its name. Those with none are one client to a host.
    proxied: bool = False  # Whether the host may get its requests after its end.
    left: bool = False  # Whether the client tried to close the disk in order.
    let_go: bool = False  # Whether its host surely heard that.
    kind: str = RELAYED  # That its token was printed as.
    read_only: bool = False
    second_process: bool = False  # Whether another process had opened this name.
    remote: bool = False  # Over TCP, where its close queues behind what it has sent.

    @property
    def relayed(self) -> bool:
        return bool(self.token) and self.kind == RELAYED

    @property
    def has_id(self) -> bool:
        return len(self.token) == ID_DIGITS

    @property
    def refused(self) -> bool:
        """By the host, or by its machine."""
        return any(words in self.error for words in ("handshake: server", "[Errno"))


@dataclass
class Request:
    """A read, status, write, zero or trim. The outcome is DONE, UNANSWERED or an errno's name.

    The runs of a status are those that it says are zeros.
    """

    connection: int
    kind: str
    first: int
    last: int  # Exclusive.
    stamp: int = 0
    start: float = 0.0
    end: float = 0.0
    outcome: str = UNANSWERED
    runs: list[Run] = field(default_factory=list)

    @property
    def changes(self) -> bool:
        return self.kind not in ("read", "status")


@dataclass
class Command:
    """One run of the program. One that is UNANSWERED may have taken effect, or not."""

    words: list[str]
    start: float
    end: float
    outcome: str
    output: str = ""

    @property
    def answered(self) -> bool:
        return self.outcome != UNANSWERED and NO_MANAGER not in self.output


@dataclass
class Fault:
    """A fault that was in full effect from `start` to `end`."""

    kind: str
    targets: list[str]
    start: float
    end: float


@dataclass
class Demand:
    """Something that had to come about, such as health after the faults, and whether it did."""

    what: str
    start: float
    end: float
    met: bool
    detail: str = ""


@dataclass
class Storm:
    """One run of `bench storm`. If it gave no report, its one failure is how it ended."""

    desktops: int
    start: float
    end: float = 0.0
    hosts: list[str] = field(default_factory=list)
    name: str = ""  # Of its disks, if it named any.
    booted: float = 0.0  # When it began to boot, if it did.
    stopped: float = 0.0  # When its boot ended, or it gave up. Removing its disks comes after.
    seconds: float = 0.0  # Of the boot.
    requests: int = 0
    snapshots: int = 0
    read_back: int = 0  # Bytes.
    wrong: list[str] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    # Each clone or snapshot that failed: when it began and ended, and the error.
    lapses: list[tuple[float, float, str]] = field(default_factory=list)
    remarks: list[str] = field(default_factory=list)  # From its standard error.


@dataclass
class Nap:
    """A reset, from `start` to `end`, of the disk of an idle VM, which then tried to write."""

    disk: str
    host: str
    start: float
    end: float
    forced: bool
    reset: bool
    wrote: bool


@dataclass
class Cached:
    """The writes whose bytes were found in a host's cache file."""

    host: str
    stamps: list[int]


@dataclass
class Sighting:
    """Evidence that the run reached a path. It is added up, and not judged."""

    what: str
    count: int


@dataclass
class Shape:
    """The cluster, and the Unix time at which this record's clock read zero."""

    copies: int
    nodes: int
    epoch: float = 0.0


Event = Connection | Request | Command | Fault | Demand | Storm | Nap | Cached | Sighting | Shape
E = TypeVar("E", bound=Event)
KINDS = {kind.__name__: kind for kind in get_args(Event)}


class Recorder:
    """Appends finished events to a file, one JSON object a line. Any thread may call it."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("a", buffering=1)
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        line = json.dumps({"event": type(event).__name__, **vars(event)}) + "\n"
        with self._lock:
            self._file.write(line)


def load(path: Path) -> list[Event]:
    with path.open() as file:
        return [KINDS[fields.pop("event")](**fields) for fields in map(json.loads, file)]


def upgraded_at(faults: list[Fault]) -> float:
    """Until then some process ran an earlier release, which promised less."""
    return max((fault.end for fault in faults if fault.kind == UPGRADE), default=-math.inf)


def only(kind: type[E], events: list[Event]) -> list[E]:
    return [event for event in events if isinstance(event, kind)]
