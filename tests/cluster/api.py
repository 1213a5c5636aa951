"""A client of the HTTP API that holds every exchange against docs/openapi.yaml."""

from __future__ import annotations

import functools
import http.client
import json
import re
import select
import socket
import ssl
from pathlib import Path
from typing import Any, Iterator
from urllib.parse import urlencode, urlsplit

import jsonschema  # type: ignore
import yaml  # type: ignore
from cluster import PATIENCE, Cluster

DESCRIPTION = yaml.safe_load((Path(__file__).parents[2] / "docs/openapi.yaml").read_text())


def resolved(node: Any, closed: bool = False) -> Any:
    """With no references. In a `closed` schema, a field that is not described is an error."""
    if isinstance(node, list):
        return [resolved(each, closed) for each in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        _, section, kind, name = node["$ref"].split("/")
        return resolved(DESCRIPTION[section][kind][name], closed)
    made = {key: resolved(value, closed or key == "responses") for key, value in node.items()}
    return {**made, "additionalProperties": False} if closed and "properties" in made else made


OPERATIONS = {
    (method.upper(), path): resolved(operation)
    for path, item in DESCRIPTION["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}
ERROR = resolved(DESCRIPTION["components"]["responses"]["Error"], closed=True)
CODES = DESCRIPTION["components"]["schemas"]["Error"]["properties"]["code"]["oneOf"]
STATUS_OF = {code["const"]: code["x-status"] for code in CODES}
SUCCEEDED: set[tuple[str, str]] = set()


def validate(value: Any, described: Any) -> None:
    schema = described["content"]["application/json"]["schema"]
    jsonschema.Draft202012Validator(schema).validate(value)


def route_of(method: str, path: str) -> tuple[str, str]:
    (route,) = (
        each
        for each in OPERATIONS
        if each[0] == method and re.fullmatch(re.sub("{.*?}", "[^/]*", each[1]), path)
    )
    return route


class Refused(Exception):
    def __init__(self, status: int, answer: Any) -> None:
        super().__init__(answer)
        validate(answer, ERROR)
        self.code, self.message = answer["error"]["code"], answer["error"]["message"]
        self.outcome_unknown = answer["error"]["outcome_unknown"]
        assert STATUS_OF[self.code] == status


def read_answer(response: http.client.HTTPResponse) -> Any:
    answer = json.loads(response.read())
    assert response.getheader("Content-Type") == "application/json"
    assert (response.getheader("Retry-After") is not None) == (response.status in (429, 503))
    if response.status >= 300:
        raise Refused(response.status, answer)
    return answer


class Api:
    """A path that does not start with a slash lies below the tenant's. For one thread."""

    def __init__(
        self, cluster: Cluster, token: str, tenant: str = "default", manager: int = 0
    ) -> None:
        self.cluster, self.token, self.tenant = cluster, token, tenant
        url = urlsplit(cluster.json("api", "urls")[manager])
        self.address = (str(url.hostname), int(url.port or 0))
        self._connection: http.client.HTTPSConnection | None = None

    @staticmethod
    def operator(cluster: Cluster, name: str = "operator") -> Api:
        made = cluster.cli("token", "create", name, "--all-tenants", "--role", "admin")
        return Api(cluster, made.stdout.strip())

    def at(self, manager: int = 0) -> Api:
        return Api(self.cluster, self.token, self.tenant, manager)

    def bearer(self, name: str, role: str = "admin", tenant: str = "") -> Api:
        """A client with a new token of a tenant."""
        tenant = tenant or self.tenant
        made = self.post(f"/v1/tenants/{tenant}/tokens", name=name, role=role)
        return Api(self.cluster, made["secret"], tenant)

    def new_tenant(self, name: str, **settings: Any) -> Api:
        self.post("/v1/tenants", name=name, **settings)
        return self.bearer("own", tenant=name)

    @functools.cached_property
    def trust(self) -> ssl.SSLContext:
        trust = ssl.create_default_context(cadata=self.cluster.cli("api", "certificate").stdout)
        trust.verify_flags |= ssl.VERIFY_X509_STRICT
        return trust

    def socket(self) -> ssl.SSLSocket:
        plain = socket.create_connection(self.address, PATIENCE)
        return self.trust.wrap_socket(plain, server_hostname=self.address[0])

    def call(self, method: str, path: str, /, key: str | None = None, **fields: Any) -> Any:
        """Throws Refused. A field `raw` is the body itself."""
        path = path if path.startswith("/") else f"/v1/tenants/{self.tenant}/{path}".rstrip("/")
        target, body = path, fields.pop("raw", None)
        if fields and method in ("GET", "DELETE"):
            target += "?" + urlencode({k: "true" if v is True else v for k, v in fields.items()})
        elif fields:
            body = json.dumps(fields)
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        if key is not None:
            headers["Idempotency-Key"] = key
        response = self._send(method, target, body, headers)
        answer = read_answer(response)
        operation = OPERATIONS[route := route_of(method, path)]
        validate(answer, operation["responses"][str(response.status)])
        if body or operation.get("requestBody", {}).get("required"):
            validate(json.loads(body), operation["requestBody"])
        SUCCEEDED.add(route)
        return answer

    def _send(self, *request: Any) -> http.client.HTTPResponse:
        connection = self._connection
        # The server closes one that has been idle for long.
        if connection is None or (connection.sock and is_readable(connection.sock)):
            connection = self._connection = http.client.HTTPSConnection(
                *self.address, context=self.trust, timeout=PATIENCE
            )
        connection.request(*request)
        return connection.getresponse()

    get = functools.partialmethod(call, "GET")
    post = functools.partialmethod(call, "POST")
    patch = functools.partialmethod(call, "PATCH")
    delete = functools.partialmethod(call, "DELETE")

    def refused(self, method: str, path: str, /, **fields: Any) -> Refused:
        try:
            answer = self.call(method, path, **fields)
        except Refused as refusal:
            return refusal
        raise AssertionError(f"{method} {path} was not refused: {answer}")

    def items(self, path: str, /, **query: Any) -> Iterator[Any]:
        """Of every page."""
        while True:
            page = self.get(path, **query)
            yield from page["items"]
            if page["next"] is None:
                return
            query["after"] = page["next"]

    def names(self, path: str = "disks", /, **query: Any) -> list[str]:
        return [item["name"] for item in self.items(path, **query)]


def is_readable(connection: Any) -> bool:
    poll = select.poll()
    poll.register(connection, select.POLLIN)
    return bool(poll.poll(0))
