"""A platform, which picks a host for each lost desktop and attaches its disk through the API."""

from __future__ import annotations

import http.client
import json
import random
import ssl
import time
import uuid
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Callable

from .servers import Server, Site

API_PORT = 7414
CALLS_AT_ONCE = 16
Uris = dict[str, str]


class Platform:
    def __init__(self, site: Site, calls_for_each_host: bool) -> None:
        self._calls_for_each_host = calls_for_each_host
        self._token = site.cli("token", "create", "platform", "--all-tenants", "--role",
                               "user").strip()
        self._tls = ssl.create_default_context(cadata=site.cli("api", "certificate"))
        self.repeats = 0
        for manager in site.all("manager"):  # it has been at work before
            with closing(self._link_to(manager)) as link:
                link.request("GET", "/v1/tenants/default",
                             headers={"Authorization": f"Bearer {self._token}"})
                link.getresponse().read()

    def _link_to(self, manager: Server) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(manager.machine.address, API_PORT, context=self._tls)

    @staticmethod
    def pick(disks: list[str], hosts: list[Server]) -> dict[str, Server]:
        """Evenly, and with no regard to where a failover would put them."""
        shuffled = random.Random(1).sample(disks, len(disks))
        return {disk: hosts[i % len(hosts)] for i, disk in enumerate(shuffled)}

    def attach(self, places: dict[str, Server], managers: list[Server],
               start: Callable[[Uris], None]) -> None:
        """Starts the desktops of each call as soon as that is answered."""
        bodies: list[dict[str, object]] = [
            {"names": list(places), "hosts": [host.name for host in places.values()]}]
        if self._calls_for_each_host:
            by_host = defaultdict(list)
            for disk, host in places.items():
                by_host[host.name].append(disk)
            bodies = [{"names": disks, "host": host} for host, disks in by_host.items()]
        with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
            list(pool.map(lambda i: start(self._call(managers[i % len(managers)], bodies[i])),
                          range(len(bodies))))

    def _call(self, manager: Server, body: dict[str, object]) -> Uris:
        headers = {"Authorization": f"Bearer {self._token}", "Idempotency-Key": str(uuid.uuid4())}
        with closing(self._link_to(manager)) as link:
            while True:
                link.request("POST", "/v1/tenants/default/bulk/attach", json.dumps(body), headers)
                response = link.getresponse()
                answer = json.load(response)
                if response.status not in (429, 503):
                    break
                self.repeats += 1
                time.sleep(0.1)
        if response.status != 200 or answer["failed"]:
            refusals = [item for item in answer.get("items", [answer]) if "error" in item]
            raise SystemExit(f"{len(refusals)} attaches were refused: {refusals[0]}")
        return {item["name"]: item["uri"] for item in answer["items"]}
