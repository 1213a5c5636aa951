#!/usr/bin/python3
"""What a week of disks' histories takes, and how long a question about one takes.

    bench/disk_history.py --disks 12000

Every disk has a row for every period. Only the rows of the disk that is asked about are sound.
"""

import argparse
import statistics
import time
from typing import Callable

from scratch_cluster import scratch_cluster

from api import Api
from stored_history import file_of, store_periods
from watching import setting, start_browser


def report(title: str, step: Callable[[], object]) -> None:
    times = []
    for _ in range(9):
        began = time.monotonic()
        step()
        times.append(1000 * (time.monotonic() - began))
    print(f"{title}: median {statistics.median(times):.0f} ms, longest {max(times):.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disks", type=int, default=12000)
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        cluster.up(managers=3, log_size="128M", host_memory="128M")
        cluster.create("pc", "40G")
        cluster.cli("snapshot", "create", "pc@v1")
        for first in range(0, options.disks, 4000):
            cluster.cli("clone", "pc@v1", f"pc{first}", "--count", min(4000, options.disks - first))
        ids = [int(disk["id"], 16) for disk in cluster.json("disk", "ls")]
        now = int(time.time()) // 300 * 300
        starts = range(now - 7 * 86400, now, 300)
        own = int(cluster.json("disk", "info", "pc")["id"], 16)
        for manager in cluster.processes("manager"):
            files = [file_of(cluster, manager, disk, now) for disk in ids]
            neighbours = files.count(file_of(cluster, manager, own, now)) - 1
            week = [(start, 3 + start // 300 % 288 // 7, "credits") for start in starts]
            store_periods(cluster, manager, "pc", week)
            for start in starts:
                with file_of(cluster, manager, own, start).open("ab") as file:
                    file.write(b"\1" * 48 * neighbours)
        print(f"{neighbours} other disks share its files")
        api = Api.operator(cluster)
        assert len(api.get("disks/pc/history")["periods"]) >= len(starts) - 1
        slow = ("slow", "--disk=pc", "--since")
        for since in ("1d", "7d"):
            report(f"slow --since {since}", lambda: cluster.cli(*slow, since))
        report("the API, a week, with the client's checks", lambda: api.get("disks/pc/history"))
        browser = start_browser(cluster.dir / "profile")
        try:
            browser.get(f"http://{setting(cluster, 'manager', 'page_address')}/")

            def plot() -> None:
                browser.execute_script("location.hash = `disk=pc&${Math.random()}`;"
                                       "document.getElementById('past-worst').replaceChildren()")
                while not browser.find_elements("css selector", "#past-worst td"):
                    time.sleep(0.005)

            report("the page plots a week", plot)
        finally:
            browser.quit()


if __name__ == "__main__":
    main()
