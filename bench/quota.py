#!/usr/bin/python3
"""What a quota costs: 2,000 clones in one call, and small calls that race on three managers."""

from __future__ import annotations

import http.client
import json
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from ssl import create_default_context
from urllib.parse import urlsplit

from scratch_cluster import Cluster, scratch_cluster

CLONES = 2000
POOLS = 3
CLIENTS = 48
SECONDS = 4


class Link:
    """To one manager, for one tenant."""

    def __init__(self, url: str, certificate: str, token: str, tenant: str) -> None:
        trust = create_default_context(cadata=certificate)
        self.connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=trust)
        self.headers = {"Authorization": f"Bearer {token}"}
        self.root = f"/v1/tenants/{tenant}/"
        self.times: list[float] = []
        self.refusals = 0

    def call(self, method: str, path: str, **fields: object) -> bool:
        """False if the quota refuses it."""
        began = time.monotonic()
        body = json.dumps(fields).encode() if fields else None
        self.connection.request(method, self.root + path, body, self.headers)
        answer = json.load(self.connection.getresponse())
        self.times.append(time.monotonic() - began)
        if error := answer.get("error"):
            if "quota" not in error["code"]:
                raise RuntimeError(error)
            self.refusals += 1
        return not error


def churn(number: int, *link_arguments: str) -> tuple[list[float], int]:
    link, end = Link(*link_arguments), time.monotonic() + SECONDS
    while time.monotonic() < end:
        if link.call("POST", "clones", snapshot="golden@v1", name=f"d{number}"):
            link.call("DELETE", f"disks/d{number}")
    return link.times, link.refusals


def measure(cluster: Cluster, room: int | None) -> None:
    """`room` is for how many disks the quota leaves after the clones."""
    tenant = f"room-{room}"
    quota = [] if room is None else ["--quota", f"{1 + POOLS * CLONES + room}G"]
    cluster.cli("tenant", "create", tenant, *quota)
    cluster.create(f"{tenant}:golden", "1G")
    cluster.cli("snapshot", "create", f"{tenant}:golden@v1")
    urls = cluster.json("api", "urls")
    access = (cluster.cli("api", "certificate").stdout,
              cluster.cli("--tenant", tenant, "token", "create", "bench").stdout.strip(), tenant)
    link = Link(urls[0], *access)
    for pool in range(POOLS):
        assert link.call("POST", "clones", snapshot="golden@v1", name=f"p{pool}", count=CLONES)
    with ProcessPoolExecutor(CLIENTS) as clients:
        started = [clients.submit(churn, i, urls[i % len(urls)], *access) for i in range(CLIENTS)]
        results = [each.result() for each in started]
    times = sorted(took for some, _ in results for took in some)
    print(f"{'no quota' if room is None else f'room for {room}':15}"
          f"{CLONES} clones in {statistics.median(link.times):.2f} s; "
          f"{len(times) / SECONDS:5.0f} calls a second, "
          f"p99 {1000 * times[len(times) * 99 // 100]:.0f} ms, "
          f"{sum(refusals for _, refusals in results) / len(times):.0%} refused", flush=True)


def main() -> None:
    with scratch_cluster() as cluster:
        cluster.up(managers=3, hosts=1, log_size="128M", pool_size="2G")
        for room in (None, 10_000, 200, 50, 10):
            measure(cluster, room)


if __name__ == "__main__":
    main()
