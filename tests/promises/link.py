"""One NBD connection that records all that passes over it, and never blocks for long."""

import contextlib
import ctypes
import errno
import functools
import itertools
import os
import select
import socket
import struct
import time
from collections.abc import Callable
from pathlib import Path

import nbd

from .pond import Name, Pond
from .record import DONE, UNATTACHED, Connection, Request
from .stamp import SECTOR, ZERO, identify, payload
from .tunnel import Tunnel

TICK_MS = 50
SO_ATTACH_FILTER = 26
DROP_ALL = struct.pack("HBBI", 6, 0, 0, 0)  # A socket filter: "return 0".

_numbers = itertools.count(os.getpid() * 10**8)  # Loads that share a cluster share no stamp.


class Link:
    """Owned by one thread. Every write gets a new stamp, so a resent one is told from the first."""

    def __init__(self, pond: Pond, export: str, host: str, name: Name,
                 second_process: bool = False) -> None:
        """If it is relayed, it reaches a local host through a tunnel."""
        self._pond = pond
        self._record = Connection(next(_numbers), export, host, time.monotonic(), token=name.token,
                                  kind=name.kind, second_process=second_process)
        self.tunnel: Tunnel | None = None
        self._socket: socket.socket | None = None
        self._handle = nbd.NBD()
        self._buffers: dict[int, bytearray | None] = {}
        self.pending: dict[int, Request] = {}
        self.alive = False

    def open(self, give_up: Callable[[], bool]) -> bool:
        said: list[str] = []  # libnbd gives the words of a refusal only to its log.
        self._handle.set_debug_callback(lambda _, line: said.append(line))
        self._handle.set_debug(True)
        self._handle.set_strict_mode(self._handle.get_strict_mode() & ~nbd.STRICT_COMMANDS)
        try:
            address, token = self._pond.hosts[self._record.host], self._record.token
            if self._record.relayed and self._pond.tunnels and isinstance(address, Path):
                self.tunnel, self._record.proxied = Tunnel(address), True
            self._socket = (self.tunnel.near if self.tunnel
                            else self._pond.connect(self._record.host))
            if self._socket.family != socket.AF_UNIX:
                self._record.remote = True
                self._handle.set_tls(nbd.TLS_REQUIRE)
                self._handle.set_tls_username(self._pond.remote_key.read_text().partition(":")[0])
                self._handle.set_tls_psk_file(str(self._pond.remote_key))
            self._handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
            self._handle.set_export_name(self._record.export + f"~{token}" * bool(token))
            self._handle.aio_connect_socket(self._socket.dup().detach())
            while self._handle.aio_is_connecting() and not give_up():
                self._poll(TICK_MS)
            self.alive = self._handle.aio_is_ready()
        except (OSError, nbd.Error) as error:
            self._record.error = str(error)
        self._handle.set_debug(False)
        if self.alive:
            self._record.read_only = self._handle.is_read_only()
            self._record.opened = time.monotonic()
            self._record.sectors = self._handle.get_size() // SECTOR
        else:
            self._record.error += "".join(f"; {line}" for line in said if "error message" in line)
        return self.alive

    def sectors(self) -> int:
        return self._record.sectors

    def send(self, kind: str, first: int, last: int) -> None:
        request = Request(self._record.id, kind, first, last)
        offset, length, buffer = first * SECTOR, (last - first) * SECTOR, None
        if kind == "write":
            request.stamp = next(_numbers)
            buffer = payload(request.stamp, first, last)
        elif kind == "read":
            buffer = bytearray(length)
        call = {"read": self._handle.aio_pread, "write": self._handle.aio_pwrite,
                "zero": self._handle.aio_zero, "trim": self._handle.aio_trim,
                "status": self._handle.aio_block_status}[kind]
        extra = [functools.partial(_note_zeros, request)] if kind == "status" else []
        request.start = time.monotonic()
        try:
            cookie = call(length if buffer is None else buffer, offset, *extra)
        except nbd.Error:
            cookie, self.alive = -next(_numbers), False
        self.pending[cookie], self._buffers[cookie] = request, buffer

    def collect(self, wait_ms: int = TICK_MS) -> list[Request]:
        """Returns the requests that have been answered. The others stay in `pending`."""
        try:
            if self.alive:
                self._poll(wait_ms)
        except nbd.Error as error:
            self._record.error = str(error)
        if self._handle.aio_is_dead() or self._handle.aio_is_closed():
            self.alive = False
        now = time.monotonic()
        answered = [cookie for cookie in self.pending if cookie > 0 and self._finish(cookie, now)]
        return [self.pending.pop(cookie) for cookie in answered]

    def vanish(self) -> None:
        """As if the client's machine had lost power: its end of TCP hears and sends no more."""
        assert self._socket
        time.sleep(0.5)  # For what it has sent to be acknowledged, or it would send that again.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
        _deafen(self._socket)
        self._record.end, self._record.vanished = time.monotonic(), True

    def leave(self, patience: float) -> None:
        """Closes the disk as QEMU does. A client with no token only hangs up."""
        def wait_while(busy: Callable[[], object]) -> None:
            while self.alive and busy() and time.monotonic() < deadline:
                self.collect()

        deadline = time.monotonic() + patience
        if self._record.token:
            wait_while(lambda: self.pending)
        if self._record.token and self.alive and not self.pending:
            with contextlib.suppress(nbd.Error):
                flush = self._handle.aio_flush()
                wait_while(self._handle.aio_in_flight)
                if self.alive and self._handle.aio_command_completed(flush):
                    self._record.left = True
                    self._handle.aio_disconnect()
                    wait_while(lambda: True)
                    self._record.let_go = self._handle.aio_is_closed() and not self._record.error
        self.close()

    def is_unattached(self) -> bool:
        return UNATTACHED in self._record.error

    def may_hold(self) -> bool:
        """Once it is closed."""
        return not (self._record.let_go or self.is_unattached())

    def close(self) -> None:
        """Hangs up without a word, as a killed client does."""
        self._record.end = self._record.end or time.monotonic()
        self._record.dropped = (self._record.opened is not None and not self.alive
                                and not self._record.let_go)
        if self._socket:
            with self._socket, contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)
        del self._handle
        if self.tunnel:
            self.tunnel.close()
        for request in self.pending.values():
            request.end = self._record.end
            self._pond.recorder.add(request)
        self._pond.recorder.add(self._record)

    def _finish(self, cookie: int, now: float) -> bool:
        request = self.pending[cookie]
        try:
            if not self._handle.aio_command_completed(cookie):
                return False
            request.outcome = DONE
        except nbd.Error as error:
            if error.errnum == errno.ENOTCONN:
                self.alive = False
                return False
            request.outcome = errno.errorcode[error.errnum]
        request.end = now
        buffer = self._buffers.pop(cookie)
        if request.kind == "read" and request.outcome == DONE and buffer:
            request.runs = identify(buffer, request.first)
        self._pond.recorder.add(request)
        return True

    def _poll(self, wait_ms: int) -> None:
        sending = self._handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE
        poller = select.poll()
        poller.register(self._handle.aio_get_fd(),
                        select.POLLIN | (select.POLLOUT if sending else 0))
        for _, events in poller.poll(wait_ms):
            if events == select.POLLOUT:
                self._handle.aio_notify_write()
            else:
                self._handle.aio_notify_read()


def knock(link: Link, patience: float) -> None:
    """Only tries to open it."""
    deadline = time.monotonic() + patience
    link.open(lambda: time.monotonic() > deadline)
    link.close()


@functools.cache
def can_vanish() -> bool:
    try:
        with socket.socket() as stream:
            _deafen(stream)
    except PermissionError:
        print("Skipping clients that vanish: this kernel lets only root filter a TCP socket.")
        return False
    return True


def _deafen(stream: socket.socket) -> None:
    program = ctypes.create_string_buffer(DROP_ALL)
    stream.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                      struct.pack("HP", 1, ctypes.addressof(program)))


def _note_zeros(request: Request, _context: str, offset: int, extents: list[int],
                _error: object) -> None:
    at = offset // SECTOR
    for length, flags in zip(extents[::2], extents[1::2]):
        if flags & nbd.STATE_ZERO:
            request.runs.append((at, at + length // SECTOR, ZERO))
        at += length // SECTOR


def record_file(pond: Pond, export: str, file: Path) -> None:
    """Records a raw image's contents as one read of `export`."""
    data, now = bytearray(file.read_bytes()), time.monotonic()
    link = Connection(next(_numbers), export, "", now, now, now, sectors=len(data) // SECTOR)
    pond.recorder.add(link)
    pond.recorder.add(
        Request(link.id, "read", 0, link.sectors, ZERO, now, now, DONE, identify(data, 0)))
