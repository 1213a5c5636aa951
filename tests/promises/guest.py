"""NBD clients: a VM under load, and passes over a whole export."""

import math
import random
import threading
import time
from collections.abc import Callable

from .link import Link
from .pond import Name, Pond
from .record import DONE, RELAYED, TOOL, Sighting

DISK_SECTORS = 8192  # Of a new disk.
MOST_SECTORS = 10240
STRIDE = 2048
STREAMS_A_SECOND = 0.05  # Of each guest that may stream.
STREAM_DEPTH = 12
TUNNEL_LIFE = 1.5  # On average.
LEAVING = 20.0  # A client that is shut down in a calm cluster has closed its disk by then.

Plan = tuple[str, int, int]


def draw_edges(rng: random.Random) -> list[int]:
    """Where a run's requests may begin and end. Few edges make many overlaps, and a fast check."""
    edges = {0, DISK_SECTORS, MOST_SECTORS, *rng.sample(range(0, MOST_SECTORS, 8), 170)}
    for place in rng.sample(range(MOST_SECTORS - 16), 60):
        edges |= {place, place + 1, place + rng.randrange(2, 16)}
    return sorted(edges)


def strides(kind: str, sectors: int) -> list[Plan]:
    return [(kind, at, min(at + STRIDE, sectors)) for at in range(0, sectors, STRIDE)]


def sweep(pond: Pond, export: str, host: str, kind: str, give_up: Callable[[], bool]) -> str:
    """Reads, writes or trims a whole export. Returns DONE, the first error, or "" if cut short."""
    kept = pond.kept.pop((export, host), None)
    if not (name := kept or pond.attach(export, host, TOOL)):
        return ""
    link = Link(pond, export, host, name)
    try:
        if not link.open(give_up):
            return sweep(pond, export, host, kind, give_up) if kept and link.is_unattached() else ""
        plans = strides(kind, link.sectors())
        while link.alive and (plans or link.pending) and not give_up():
            if plans and len(link.pending) < 4:
                link.send(*plans.pop(0))
            for request in link.collect():
                if request.outcome != DONE:
                    return request.outcome
        return "" if plans or link.pending else DONE
    finally:
        link.leave(0 if give_up() else LEAVING)
        if name.token and link.may_hold():
            pond.kept[export, host] = name


class Guest(threading.Thread):
    """A VM on one host. Like QEMU, it reconnects for ever and resends what was not answered."""

    def __init__(self, pond: Pond, disk: str, host: str, name: Name, edges: list[int], seed: float,
                 streams: bool = True) -> None:
        """With `streams`, it sometimes keeps large writes queued, which go straight to the pool."""
        super().__init__(daemon=True)
        self.disk, self.host, self.export_name = disk, host, name
        self.born = self.last_answer = time.monotonic()
        self.last_write = 0.0
        self.connected = False
        self.denied = False  # Whether a write has had EPERM.
        self.writing = True
        self._pond, self._edges = pond, edges
        self._rng = random.Random(seed)
        self._depth = self._rng.choice([1, 4, 16])
        self._pause = self._rng.choice([0.002, 0.005, 0.02])
        self._next_stream = self.born + (self._rng.expovariate(STREAMS_A_SECOND) if streams
                                         else math.inf)
        self._large_left = 0  # Writes of the present stream.
        self._recent = [0]
        self._patience = 0.0
        self._returns_until = 0.0
        self._may_hold = False  # Whether its last connection ended without a goodbye.
        self._killed = threading.Event()
        self._held = False
        self._opening = threading.Lock()

    def kill(self, patience: float = 0.0) -> None:
        """For that long, it tries to close its disk in order. With LEAVING it may reconnect."""
        self._patience = patience
        if patience >= LEAVING and self.export_name.kind == RELAYED:
            self._returns_until = time.monotonic() + patience
        self._killed.set()
        self.join()

    def hold(self, held: bool) -> None:
        """While it is held it keeps using its connection, and opens no other."""
        self._held = held
        with self._opening:
            pass

    def run(self) -> None:
        backlog: list[Plan] = []
        while not self._is_over():
            if link := self._open():
                self.connected = True
                if self._rng.random() < 0.7:
                    backlog += strides("read", link.sectors())
                self._work(link, backlog)
                self.connected = False
                link.leave(self._patience)
                self._may_hold = link.may_hold()
                backlog[:0] = [(sent.kind, sent.first, sent.last) for sent in link.pending.values()]
            if self._killed.wait(self._rng.uniform(0, 0.4)) and not self._is_over():
                time.sleep(0.1)

    def _is_over(self) -> bool:
        returns = self._may_hold and time.monotonic() < self._returns_until
        return self._killed.is_set() and not returns

    def _open(self) -> Link | None:
        with self._opening:
            if self._held:
                return None
            link = Link(self._pond, self.disk, self.host, self.export_name)
            if link.open(lambda: self._held or self._is_over()):
                return link
            link.close()
            return None

    def _work(self, link: Link, backlog: list[Plan]) -> None:
        due, breaks = 0.0, time.monotonic() + self._rng.expovariate(1 / TUNNEL_LIFE)
        while link.alive and not self._killed.is_set():
            now = time.monotonic()
            if link.tunnel and now > breaks:
                return self._break_tunnel(link)
            if now > self._next_stream:
                self._next_stream = now + self._rng.expovariate(STREAMS_A_SECOND)
                self._large_left = self._rng.choice([16, 32, 80])
            streaming = self._large_left and self.writing
            depth, pause = (STREAM_DEPTH, 0.0) if streaming else (self._depth, self._pause)
            # A stalled guest still sends a little, so that a host which wakes has new requests.
            room = depth + min(int(2 * (now - self.last_answer)), 16) - len(link.pending)
            if now >= due and room > 0:
                burst = self._rng.randint(1, room)
                for _ in range(burst):
                    kind, first, last = backlog.pop(0) if backlog else self._draw()
                    if first < link.sectors():
                        link.send(kind, first, min(last, link.sectors()))
                due = now + pause * burst
            for request in link.collect(max(1, int((due - now) * 1000)) if room > 0 else 50):
                if request.outcome == "EPERM":
                    self.denied = True
                else:
                    self.last_answer = request.end
                if request.kind == "write" and request.outcome == DONE:
                    self.last_write = request.start

    def _break_tunnel(self, link: Link) -> None:
        """It dies, or holds writes up until the guest has resent and overwritten them."""
        assert link.tunnel
        if late := self._rng.random() < 0.6:
            link.tunnel.stall(self._rng.choice([0.5, 1, 3]))
        for _ in range(4):
            kind, first, last = self._draw()
            if first < link.sectors():
                link.send(kind, first, min(last, first + 32, link.sectors()))
        if not late:
            link.tunnel.kill()
        link.alive = False
        self._pond.recorder.add(
            Sighting("tunnels that delivered late" if late else "tunnels that died", 1))

    def _draw(self) -> Plan:
        rng, cells = self._rng, len(self._edges) - 1
        if self._large_left and self.writing and rng.random() < 0.8:
            self._large_left -= 1
            first = rng.randrange(0, DISK_SECTORS, STRIDE // 2)
            return "write", first, first + rng.choice([STRIDE // 2, STRIDE])
        kind = rng.choices(["read", "status", "write", "zero", "trim"], [45, 3, 47, 4, 4])[0]
        kind = kind if self.writing or kind == "status" else "read"
        first = rng.choice(self._recent) if rng.random() < 0.3 else rng.randrange(cells)
        self._recent = self._recent[-7:] + [first]
        span = rng.randint(1, rng.choices([1, 4, 30, cells], [60, 33, 6.5, 0.5])[0])
        return kind, self._edges[first], self._edges[min(first + span, cells)]
