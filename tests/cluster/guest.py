"""Load with a memory: a guest that knows what every sector of its disk must hold."""

from __future__ import annotations

import math
import random
import threading
import time

import nbd

from cluster import KIB, MIB, PATIENCE, Cluster, assert_same, wait_until

SECTOR = 512


class Guest(threading.Thread):
    """Writes, zeroes and reads at random, one request at a time, until stopped or cut off.

    With `reconnects` it does what QEMU does with reconnect-delay: it sends the one unanswered
    request again. An error reply fails the test either way. It rests after `most` requests, unless
    it is told to advance.
    """

    def __init__(
        self, cluster: Cluster, disk: str, host: str = "host0", reconnects: bool = False,
        most: float = math.inf,
    ) -> None:
        super().__init__(daemon=True)
        self.cluster, self.disk, self.host, self.reconnects = cluster, disk, host, reconnects
        self.contents = bytearray(cluster.read(disk, host=host))
        self.unanswered: tuple[int, bytes] | None = None
        self.requests = 0
        self.most = most
        self.cut_off = False
        self._client = cluster.open(disk, host)
        self.export = self._client.get_export_name()
        self._random = random.Random(disk)
        self._stopping = False
        self._failure: BaseException | None = None
        self.start()

    def run(self) -> None:
        try:
            while not self._stopping and not self.cut_off:
                if self.requests < self.most:
                    self._one_request()
                else:
                    time.sleep(0.01)
        except BaseException as failure:
            self._failure = failure

    def _one_request(self) -> None:
        length = self._random.choice([4 * KIB] * 5 + [SECTOR, 3 * SECTOR, 20 * KIB, 128 * KIB])
        offset = self._random.randrange(0, len(self.contents) - length + 1, SECTOR)
        kind = self._random.choice(["write"] * 6 + ["read"] * 3 + ["zero"])
        data = self._random.randbytes(length) if kind == "write" else bytes(length)
        self.unanswered = None if kind == "read" else (offset, data)
        while not self._send(kind, offset, data):
            if not self.reconnects:
                self.cut_off = True
                return
            wait_until(self._reconnect, f"reconnecting to {self.disk}")
        if kind != "read":
            self.contents[offset : offset + length] = data
        self.unanswered = None
        self.requests += 1

    def _send(self, kind: str, offset: int, data: bytes) -> bool:
        try:
            if kind == "write":
                self._client.pwrite(data, offset)
            elif kind == "zero":
                self._client.zero(len(data), offset)
            else:
                expected = self.contents[offset : offset + len(data)]
                assert_same(
                    self._client.pread(len(data), offset), expected, f"{self.disk}+{offset}"
                )
        except nbd.Error:
            if self._client.aio_is_ready():
                raise
            return False
        return True

    def _reconnect(self) -> bool:
        try:
            self._client = self.cluster.open(self.export, self.host)
        except nbd.Error:
            return False
        return True

    def advance(self, requests: int = 200) -> None:
        """Waits until that many more have been answered."""
        goal = self.requests + requests
        self.most = max(self.most, goal)
        wait_until(lambda: self.requests >= goal or not self.is_alive(), f"requests to {self.disk}")
        if self._failure:
            raise self._failure
        assert not self.cut_off, f"{self.disk} lost its connection"

    def stop(self) -> None:
        self._stopping = True
        self.join(PATIENCE)
        assert not self.is_alive(), f"a request to {self.disk} hangs"
        if self._failure:
            raise self._failure
        if not self.cut_off:
            self._client.shutdown()

    def check(self, actual: bytes) -> None:
        """Each sector of an unanswered write may be old or new. All else is as acknowledged."""
        expected = bytearray(self.contents)
        if self.unanswered:
            offset, data = self.unanswered
            for at in range(0, len(data), SECTOR):
                place = slice(offset + at, offset + at + SECTOR)
                if actual[place] == data[at : at + SECTOR]:
                    expected[place] = actual[place]
        assert_same(actual, expected, self.disk)


def start_guests(
    cluster: Cluster, count: int, host: str = "host0", reconnects: bool = False,
    most: float = math.inf,
) -> list[Guest]:
    """Each on a new disk of its own, and already under way."""
    guests = []
    for number in range(count):
        cluster.create(f"{host}-disk{number}", "16M")
        guests.append(Guest(cluster, f"{host}-disk{number}", host, reconnects, most))
    advance(guests)
    return guests


def advance(guests: list[Guest]) -> None:
    for guest in guests:
        guest.advance()


def finish(guests: list[Guest]) -> None:
    for guest in guests:
        guest.stop()
    for guest in guests:
        guest.check(guest.cluster.read(guest.disk, host=guest.host))


def stream(client: nbd.NBD, data: bytes, length: int = MIB, depth: int = 8) -> None:
    """Writes `data` from the start of the disk, in requests of `length`."""
    cookies = []
    for offset in range(0, len(data), length):
        piece = nbd.Buffer.from_bytearray(bytearray(data[offset : offset + length]))
        cookies.append(client.aio_pwrite(piece, offset))
        while client.aio_in_flight() > (depth if offset + length < len(data) else 0):
            assert client.poll(int(PATIENCE * 1000))
    assert all(client.aio_command_completed(cookie) for cookie in cookies)
