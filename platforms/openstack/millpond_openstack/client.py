"""A client of Millpond's HTTP API, for one tenant."""

import contextlib
import http.client
import json
import ssl
import time
import uuid
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote, urlsplit

CONNECT_SECONDS = 5
ANSWER_SECONDS = 30
PATIENCE_SECONDS = 60


class ApiError(Exception):
    """`code` is one of those in openapi.yaml."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"Millpond: {message}")
        self.code = code


@contextlib.contextmanager
def ignoring(code: str) -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.code != code:
            raise


class Client:
    """A call goes from manager to manager until one answers it, and takes effect once."""

    def __init__(self, urls: list[str], certificate: str, token: str, tenant: str) -> None:
        if not urls or any(urlsplit(url).scheme != "https" for url in urls):
            raise ApiError("invalid", f"expected what `millpond api urls` prints, not {urls}")
        self._managers = [urlsplit(url).netloc for url in urls]
        self._next = 0
        self._tls = ssl.create_default_context(cafile=certificate)
        self._token = token
        self._tenant = tenant

    def cluster(self) -> Any:
        return self._call("GET", ["cluster"], None)

    def get(self, *path: str) -> Any:
        return self._call("GET", ["tenants", self._tenant, *path], None)

    def delete(self, *path: str) -> Any:
        return self._call("DELETE", ["tenants", self._tenant, *path], None)

    def post(self, *path: str, **body: object) -> Any:
        return self._call("POST", ["tenants", self._tenant, *path], json.dumps(body).encode())

    def _call(self, method: str, path: list[str], body: bytes | None) -> Any:
        target = "/v1/" + "/".join(quote(part, safe="") for part in path)
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        if method != "GET":
            headers["Idempotency-Key"] = str(uuid.uuid4())
        deadline = time.monotonic() + PATIENCE_SECONDS
        place = self._next
        while True:
            try:
                return self._send(self._managers[place], method, target, body, headers)
            except ApiError as error:
                if error.code not in ("unavailable", "too_frequent") or time.monotonic() > deadline:
                    raise
            self._next = place = (place + 1) % len(self._managers)
            time.sleep(0.2)

    def _send(
        self, manager: str, method: str, target: str, body: bytes | None, headers: dict[str, str]
    ) -> Any:
        link = http.client.HTTPSConnection(manager, timeout=CONNECT_SECONDS, context=self._tls)
        try:
            link.connect()
            link.sock.settimeout(ANSWER_SECONDS)
            link.request(method, target, body, headers)
            answer = json.load(link.getresponse())
        except ssl.SSLCertVerificationError as error:
            raise ApiError("invalid", f"{manager} is not trusted: {error}") from error
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            raise ApiError("unavailable", f"{manager} does not answer: {error}") from error
        finally:
            link.close()
        if "error" in answer:
            raise ApiError(answer["error"]["code"], answer["error"]["message"])
        return answer
