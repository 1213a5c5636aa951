#!/usr/bin/python3
"""What watching costs: each role's CPU when idle and when watched, and the page's speed.

    bench/monitoring.py --disks 12000 --attach 1200
"""

import argparse
import time
from typing import Any

from procfs import task
from scratch_cluster import Cluster, scratch_cluster
from watching import fetch, setting, start_browser

IMAGES = 30
SHOWN = ("etcd0", "manager0", "node0", "host0")
# Each is timed with the layout that follows.
ACTIONS = {
    "open an image's clones": "document.querySelector('details details summary').click()",
    "filter all disks": "filter.value = 'pc'; filter.oninput()",
}


def print_cpu(cluster: Cluster, title: str, seconds: float) -> None:
    pids = {name: p["pid"] for name, p in cluster.processes().items() if name in SHOWN}
    before = {name: task(pid).cpu_seconds for name, pid in pids.items()}
    time.sleep(seconds)
    shares = (f"{n} {(task(p).cpu_seconds - before[n]) / seconds:.2%}" for n, p in pids.items())
    print(f"{title}: {', '.join(shares)}", flush=True)


def time_page(browser: Any, address: str) -> None:
    browser.get(f"http://{address}/page.css")  # so that starting the browser is not timed
    began = time.monotonic()
    browser.get(f"http://{address}/")
    while not browser.find_elements("css selector", "main:has(#nodes td):has(#tree details)"):
        time.sleep(0.01)
    print(f"load the page: {1000 * (time.monotonic() - began):.0f} ms")
    for title, script in ACTIONS.items():
        took = browser.execute_script(
            f"const began = performance.now(); {script}; document.body.offsetHeight;"
            "return performance.now() - began"
        )
        print(f"{title}: {took:.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disks", type=int, default=12000)
    parser.add_argument("--attach", type=int, default=1200)
    parser.add_argument("--hosts", type=int, default=40)
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        cluster.up(hosts=options.hosts, log_size="128M", host_memory="128M")
        for image in range(IMAGES):
            cluster.create(f"gold{image}", "40G")
            cluster.cli("snapshot", "create", f"gold{image}@v1")
            count = options.disks // IMAGES
            cluster.cli("clone", f"gold{image}@v1", f"pc{image}", "--count", count)
        names = [disk["name"] for disk in cluster.json("disk", "ls") if disk["parent"]]
        cluster.cli("disk", "attach", *names[: options.attach])
        print_cpu(cluster, "warming up", options.seconds / 2)
        print_cpu(cluster, "nobody looks", options.seconds)

        for role in ("manager", "node", "host"):
            began = time.monotonic()
            text = fetch(setting(cluster, role, "metrics_address"), "/metrics")[1]
            print(f"scrape a {role}: {1000 * (time.monotonic() - began):.0f} ms, {len(text)} bytes")
        browser = start_browser(cluster.dir / "profile")
        try:
            time_page(browser, setting(cluster, "manager", "page_address"))
            print_cpu(cluster, "the page is open", options.seconds)
        finally:
            browser.quit()
        print_cpu(cluster, "the page has been closed", options.seconds)


if __name__ == "__main__":
    main()
