"""A whole site's processes on this machine, under failures, with clients that check every byte.

    sudo bench/whole-site --size 0.2 status join rack-unpowered

At size 1 it has 40 nodes, 400 hosts and 12,000 disks, and wants 32 cores and 40 GiB of memory,
or with tails more: the logs and hosts hold about all their bytes.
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

from scratch_cluster import BUILD, MIB

from .desktops import Desktops
from .servers import RACKS, Scenario, Site, kill
from .trials import TRIALS, Rows, opening


def log_size(scenario: Scenario, disks_per_host: int) -> str:
    """A log serves ten hosts, of which a quarter have tails. Two copies pack to about 0.7,
    and a log keeps a fifth of its size before it asks for destages."""
    tails = 10 / RACKS * disks_per_host * scenario.tail_bytes * 0.7
    return f"{max(128, round(5 * tails / MIB))}M"


def run_site(options: argparse.Namespace, trials: list[str]) -> Rows:
    """Takes from `trials` those that it runs."""
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        has_tails = any(trial.startswith("rack") for trial in trials)
        scenario = Scenario(round(options.tail * 1e6) if has_tails else 0, options.platform,
                            options.suspects_after)
        site = Site(os.path.abspath(options.program), folder, not options.cluster_key,
                    log_size(scenario, options.disks_per_host), scenario)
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
    parser.add_argument("--tail", type=float, default=10,
                        help="MB that each desktop of a rack writes just before that is lost")
    parser.add_argument("--platform", choices=("picks", "picks-by-host", "follows"),
                        default="picks", help="it picks the lost desktops' hosts, and attaches "
                        "them in one call or in one for each host; or it follows the failover")
    parser.add_argument("--suspects-after", type=float, default=1,
                        help="seconds after which a platform that picks hosts acts")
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
