"""The site's desktops. Those that start in one rack are one process of desktops.cc."""

from __future__ import annotations

import json
import re
import subprocess
import threading
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any, Iterable

from scratch_cluster import wait_until

from .servers import RACKS, Server, Site, tied

TAKEN_OVER = re.compile(r"(?:taking|took) over disk (desk[^\s:]+)")
RECORDS_TAKEN = re.compile(r"taking over disk (desk[^\s:]+): (\d+) records")
SURVEYED = re.compile(r"^(\S+ \S+) .*taking over disk desk", re.M)


class Desktops:
    def __init__(self, site: Site, client: Path) -> None:
        self.site = site
        self.host_of: dict[str, Server] = {}
        self._client_of: dict[str, int] = {}
        self._asking = threading.Lock()
        self._clients = [subprocess.Popen(tied(client, site.config), stdin=subprocess.PIPE,
                                          stdout=subprocess.PIPE, text=True) for _ in range(RACKS)]

    def close(self) -> None:
        for client in self._clients:
            client.kill()
            client.wait()

    def _ask(self, client: int, verb: str, **order: object) -> Any:
        process = self._clients[client]
        assert process.stdin and process.stdout
        with self._asking:
            print(json.dumps({"do": verb, **order}), file=process.stdin, flush=True)
            return json.loads(process.stdout.readline())

    def _tell(self, disks: Iterable[str], verb: str, **order: object) -> None:
        shares = defaultdict(list)
        for disk in disks:
            shares[self._client_of[disk]].append(disk)
        for client, share in shares.items():
            self._ask(client, verb, disks=share, **order)

    def make(self, per_host: int, images: int) -> None:
        hosts = self.site.all("host")
        places = [host for host in hosts for _ in range(per_host)]
        for image in range(images):
            own = places[image::images]
            disks = self._ask(0, "clone", image=image, count=len(own),
                              host=hosts[image % len(hosts)].name)
            self.host_of.update(zip(disks, own))
            self._client_of.update((disk, host.machine.rack) for disk, host in zip(disks, own))
            self._tell(disks, "add", image=image)

    def on(self, *hosts: Server) -> list[str]:
        among = set(hosts)
        return [disk for disk, host in self.host_of.items() if host in among]

    def start(self, places: dict[str, Server]) -> None:
        self.host_of.update(places)
        by_host = defaultdict(list)
        for disk, host in places.items():
            by_host[host.name].append(disk)
        for name, disks in by_host.items():
            self._tell(disks, "start", host=name)

    def stop(self, disks: Iterable[str]) -> None:
        self._tell(disks, "stop")

    def open(self, uris: dict[str, str]) -> None:
        self._tell(uris, "open", uris=uris)

    def write_tails(self, disks: Iterable[str], size: int) -> None:
        self._tell(disks, "write tail", bytes=size)
        while any(report["writing_tails"] for report in self.reports()):
            time.sleep(0.2)

    def reads_of_metadata(self, managers: list[Server]) -> int:
        """The requests that have come to those managers' stores, from anyone."""
        return sum(self._ask(0, "events", address=self.site.address_of(manager))["metadata.read"]
                   for manager in managers)

    def takeovers(self) -> dict[str, list[int]]:
        """For each disk, the records that each of its takeovers has found in the logs."""
        records = defaultdict(list)
        for host in self.site.all("host"):
            for disk, count in RECORDS_TAKEN.findall(host.log.read_text(errors="replace")):
                records[disk].append(int(count))
        return records

    def surveys(self) -> list[float]:
        """When each takeover had claimed its disk and surveyed the logs, in Unix time."""
        return [datetime.fromisoformat(stamp).timestamp() for host in self.site.all("host")
                for stamp in SURVEYED.findall(host.log.read_text(errors="replace"))]

    def reconnect(self) -> None:
        self._tell(self.host_of, "reconnect")

    def set_rate(self, disks: Iterable[str], requests_a_second: float) -> None:
        self._tell(disks, "rate", rate=requests_a_second)

    def taken_over(self) -> dict[str, Server]:
        """The disks that other hosts have taken since the last call, by those hosts' logs."""
        return {disk: host for host in self.site.all("host")
                for disk in TAKEN_OVER.findall(host.news()) if self.host_of[disk] != host}

    def reports(self) -> list[Any]:
        """One for each rack. Each has the longest wait since the last."""
        reports = [self._ask(client, "report") for client in range(RACKS)]
        for report in reports:
            if report["wrong"] or report["errors"]:
                raise SystemExit(f"desktops got wrong bytes or errors: {report}")
        return reports

    def await_served(self) -> float:
        """Gives the time at which the last had a write answered on a new connection."""
        wait_until(lambda: sum(r["served"] for r in self.reports()) == len(self.host_of),
                   self.reports)
        return float(max(report["last_served"] for report in self.reports()))

    def read_back(self) -> str:
        self.set_rate(self.host_of, 0)
        self._tell(self.host_of, "read back")
        wait_until(lambda: not any(r["reading_back"] for r in self.reports()), self.reports)
        writes, reads = (sum(r[kind] for r in self.reports()) for kind in ("writes", "reads"))
        return f"{writes} writes, all read back, and {reads} reads: every byte was right"
