"""A whole site's processes on this machine, under failures, with clients that check every byte.

    sudo bench/whole-site --size 0.2 status join rack-killed

At size 1 it has 40 nodes, 400 hosts and 12,000 disks, and wants 32 cores and 40 GiB of memory.
Its files are under $TMPDIR. The trials run in the order given, on a new site after each lost rack.
"""

import argparse
import os
import resource
import shutil
import signal
import tempfile
from contextlib import ExitStack
from pathlib import Path

from scratch_cluster import BUILD

from .desktops import Desktops
from .servers import RACKS, Site, kill
from .trials import TRIALS, Rows, opening


def run_site(options: argparse.Namespace, trials: list[str]) -> Rows:
    """Takes from `trials` those that it runs."""
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        site = Site(os.path.abspath(options.program), folder, not options.cluster_key)
        if options.logs:
            stack.callback(shutil.copytree, folder / "logs", options.logs, dirs_exist_ok=True)
        stack.callback(kill, site.servers)
        for _ in range(max(RACKS, round(40 * options.size))):
            site.add_node()
        for _ in range(max(RACKS, round(400 * options.size))):
            site.add_host()
        site.start(site.servers)
        site.await_quiet_managers("created", 2)
        desktops = Desktops(site, options.client)
        stack.callback(desktops.close)
        desktops.make(options.disks_per_host, images=max(1, round(30 * options.size)))
        yield from opening(site, desktops)
        while trials:
            trial = trials.pop(0)
            yield from TRIALS[trial](site, desktops)
            if trial.startswith("rack"):
                break
        yield "Checked", desktops.read_back()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trials", nargs="+", choices=TRIALS)
    parser.add_argument("--size", type=float, default=1, help="as a share of the whole site")
    parser.add_argument("--disks-per-host", type=int, default=30)
    parser.add_argument("--program", default=BUILD / "millpond")
    parser.add_argument("--client", type=Path, default=BUILD / "site-desktops")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the servers' logs")
    parser.add_argument("--cluster-key", action="store_true", help="give hosts no credentials")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    while options.trials:
        for title, figure in run_site(options, options.trials):
            print(f"{title:64} {figure}", flush=True)


if __name__ == "__main__":
    main()
