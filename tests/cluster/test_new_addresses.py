"""A site moves to another network, by the steps of docs/install.md."""

import contextlib
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from cluster import MIB, MILLPOND, assert_same, wait_until
from test_setup import Site

ROLES = ("etcd", "manager", "node", "host")


class Services:
    """Every role of the machines a, b and c. Each has a log in `logs`."""

    def __init__(self, site: Site, logs: Path) -> None:
        self.site, self.logs = site, logs
        self.processes: dict[tuple[str, str], subprocess.Popen[bytes]] = {}
        logs.mkdir()
        self.start_stopped()

    def start_stopped(self) -> None:
        """As systemd would."""
        for name, role in ((name, role) for name in "abc" for role in ROLES):
            if (name, role) not in self.processes or self.processes[name, role].poll() is not None:
                with open(self.logs / f"{name}.{role}", "ab") as log:
                    self.processes[name, role] = subprocess.Popen(
                        [MILLPOND, role], env=self.site.machines[name].env, stderr=log
                    )

    def await_health(self) -> None:
        def is_ok() -> bool:
            self.start_stopped()
            status = self.site.machines["a"].status()
            return status["health"] == "ok" and sum(host["up"] for host in status["hosts"]) == 3

        wait_until(is_ok, lambda: self.site.machines["a"].status()["problems"])

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        for log in sorted(self.logs.iterdir()):
            print(f"--- {log.name}", *log.read_text().splitlines()[-25:], sep="\n")


def test_a_site_whose_addresses_have_all_changed_serves_again(tmp_path: Path) -> None:
    site = Site(tmp_path)
    a = site.machines["a"]
    site.init()
    for name in "bc":
        site.join(name)
    data = os.urandom(MIB)
    with contextlib.closing(Services(site, tmp_path / "before")) as services:
        services.await_health()
        a.create("disk", MIB)
        a.write("disk", 0, data, host="a")

    for name in "abc":
        file = site.machines[name].config
        file.write_text(file.read_text().replace("127.0.0.1", "127.0.0.5"))
    for name in "abc":
        a.cli("invite", name)
    for name in "bc":
        for suffix in ("crt", "key"):
            shutil.copy(a.dir / f"certs/member-{name}.{suffix}", site.machines[name].dir / "certs")

    with contextlib.closing(Services(site, tmp_path / "after")) as services:
        advice = "have moved, start the managers and the nodes, and run `millpond metadata recover`"
        wait_until(
            lambda: any(advice in log.read_text() for log in services.logs.glob("*.etcd")), advice
        )
        wait_until(lambda: "new addresses" in str(a.status()["problems"]), "advice from status")
        with ThreadPoolExecutor() as threads:
            command = threads.submit(a.cli, "metadata", "recover")
            while not command.done():
                services.start_stopped()
                wait([command], timeout=0.2)
            command.result()
        services.await_health()
        assert_same(site.machines["c"].read("disk", host="c"), data)
        a.cli("check")
