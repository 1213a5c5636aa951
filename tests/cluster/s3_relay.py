"""A way to the tests' S3 server that fails, throttles, cuts replies and shortens listings."""

import base64
import contextlib
import hashlib
import http.client
import http.server
import ssl
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from s3 import Server

REFUSALS = {"error": (500, "InternalError"), "throttle": (503, "SlowDown"), "limit": (429, "")}
# "lost" is carried out, and never answered. "garbled" changes a byte of what is sent.
# "unfinished" answers a listing with the status 200, and half of its XML.
FAULTS = (*REFUSALS, "cut", "lost", "garbled", "unfinished")


class S3Relay(http.server.ThreadingHTTPServer):
    """The attempts at each request meet `faults` in turn, and then one gets through."""

    request_queue_size = 256

    def __init__(self, s3: Server, faults: Sequence[str]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.s3 = s3
        self.faults = faults
        self.denials: dict[str, str] = {}  # by method, the code with which it is always refused
        self.rot: dict[str, str] = {}  # by object, how each get of it fails: a fault, or "archived"
        self.before: Callable[[str], object] = len  # is called with each request's path
        self.address = f"127.0.0.1:{self.server_port}"
        self.requests: Counter[str] = Counter()
        self.connections: set[object] = set()
        self._attempts: Counter[object] = Counter()
        self._lock = threading.Lock()

    def fault_for(self, handler: "Handler") -> str:
        request = (handler.command, handler.path, handler.headers["Range"])
        if handler.command == "GET" and (rot := self.rot.get(handler.path.split("/", 2)[-1])):
            return rot
        with self._lock:
            self.requests[handler.command] += 1
            self.connections.add(handler)
            self._attempts[request] += 1
            return ["", *self.faults][self._attempts[request] % (len(self.faults) + 1)]


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: S3Relay

    def relay(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.before(self.path)
        fault = self.server.fault_for(self)
        digest = base64.b64encode(hashlib.md5(body).digest()).decode()
        if self.command == "PUT" and self.headers["Content-MD5"] != digest:
            # As a bucket with Object Lock does.
            status, reply = 400, b"<Error><Code>InvalidRequest</Code></Error>"
        elif code := self.server.denials.get(self.command):
            status, reply = 403, f"<Error><Code>{code}</Code></Error>".encode()
        elif fault == "archived":
            status, reply = 403, b"<Error><Code>InvalidObjectState</Code></Error>"
        elif fault in REFUSALS:
            status, code = REFUSALS[fault]
            reply = f"<Error><Code>{code}</Code></Error>".encode()
        else:
            if fault == "garbled" and body:
                body = bytes([body[0] ^ 1]) + body[1:]
            status, reply = self.pass_on(body)
            if fault == "unfinished" and "list-type=2" in self.path:
                reply = reply[: len(reply) // 2]
        self.close_connection = fault in ("cut", "lost")
        if fault != "lost":
            self.send_response(status)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply[: len(reply) // 2] if fault == "cut" else reply)

    do_GET = do_PUT = do_DELETE = relay

    def pass_on(self, body: bytes) -> tuple[int, bytes]:
        s3 = self.server.s3
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", s3.port)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            # The server has checked that signature. A shorter page needs another.
            if response.status == 200 and "list-type=2" in self.path:
                return s3.request("GET", self.path.replace("&prefix=", "&max-keys=2&prefix="))
            if response.status == 200 and "&versions=" in self.path:
                return s3.request("GET", self.path.replace("prefix=", "max-keys=2&prefix="))
            return response.status, response.read()

    def log_message(self, format: str, *args: Any) -> None:
        pass


@contextlib.contextmanager
def relay_to(
    s3: Server, faults: Sequence[str] = (), tls: ssl.SSLContext | None = None
) -> Iterator[S3Relay]:
    with S3Relay(s3, faults) as relay:
        if tls:
            relay.socket = tls.wrap_socket(relay.socket, server_side=True)
        threading.Thread(target=relay.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield relay
        finally:
            relay.shutdown()
