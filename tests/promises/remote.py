"""Loads and records a cluster on other machines, from one that suffers no fault itself.

Guests reach every host over TLS, so all that they see is timed by one clock. Imports and
exports need one more host, on this machine.
"""

import argparse
from pathlib import Path

from .pond import PROGRAM, Pond
from .record import Recorder
from .run import load_only, time_only


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises.remote", description=__doc__)
    parser.add_argument("hosts", nargs="+", metavar="HOST=ADDRESS:PORT",
                        help="each host's name and remote_address")
    parser.add_argument("--config", type=Path, required=True,
                        help="a copy of that of a machine that runs etcd, with its keys")
    parser.add_argument("--key", type=Path, required=True, help="the hosts' remote_key_file")
    parser.add_argument("--nodes", type=int, required=True, help="how many the cluster has")
    parser.add_argument("--record", type=Path, required=True, help="a new file")
    parser.add_argument("--seconds", type=float, required=True, help="until all faults are healed")
    parser.add_argument("--seed", type=int, default=1, help="a new one for each load of a cluster")
    parser.add_argument("--hog", type=float, nargs="+", default=[], metavar="SECONDS",
                        help="when to fill the pool")
    parser.add_argument("--imports", action="store_true",
                        help="restore backups and watch `status` too; for one load of a cluster")
    parser.add_argument("--timed", action="store_true",
                        help="in place of the load, run the guests whose waits in drills count")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    options = parser.parse_args()
    pond = Pond(options.program, options.config, Recorder(options.record))
    pond.remote_key = options.key
    for word in options.hosts:
        host, _, address = word.partition("=")
        machine, _, port = address.rpartition(":")
        pond.hosts[host] = machine, int(port)
    if options.timed:
        time_only(pond, options.seed, options.seconds, options.nodes)
    else:
        load_only(pond, options.seed, options.seconds, options.nodes, options.hog, options.imports)


if __name__ == "__main__":
    main()
