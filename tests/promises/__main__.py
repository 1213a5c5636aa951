"""Runs a real cluster under faults, and holds the record against each promise."""

import argparse
import dataclasses
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from .faults import ROUNDS
from .network import enter_namespace
from .pond import PROGRAM
from .record import load
from .run import Plan, run
from .verdict import judge
from .write_cache import can_mount


def _resolved(name: str) -> Path:
    return Path(name).resolve()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises", description=__doc__)
    parser.add_argument("--seconds", type=float, default=60, help="how long faults go on")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--storm", type=int, default=0, metavar="DESKTOPS",
                        help="run boot storms of that size meanwhile")
    parser.add_argument("--full-size", action="store_true",
                        help="size the cluster for that storm's speed, and lose no unsynced writes")
    parser.add_argument("--empty", action="store_true",
                        help="remove everything at the end, and wait for the space")
    parser.add_argument("--timed", action="store_true",
                        help="judge the promises about time instead, on an idle machine")
    parser.add_argument("--racks", action="store_true",
                        help="put two nodes in each failure domain; time the loss of whole domains")
    parser.add_argument("--upgrade-from", type=_resolved, metavar="PROGRAM",
                        help="begin with that release, and upgrade a few processes at a time")
    parser.add_argument("--rounds", nargs="+", choices=ROUNDS, default=list(ROUNDS),
                        help="play only these kinds of fault")
    parser.add_argument("--program", type=_resolved, default=PROGRAM)
    parser.add_argument("--dir", type=Path, help="a new folder, in which the record and logs stay")
    parser.add_argument("--judge", type=Path, nargs="+", metavar="RECORD",
                        help="only check these records of earlier runs, and add up the results")
    parser.add_argument("--machines", type=Path, nargs="+", default=[], metavar="RECORD",
                        help="with --judge, what machines and storms recorded meanwhile")
    options = parser.parse_args()
    if options.full_size and not options.storm:
        parser.error("--full-size needs --storm")
    if options.judge:
        verdict = judge(map(load, options.judge),
                        [event for path in options.machines for event in load(path)])
        print(verdict.report())
        return int(bool(verdict.violations))

    folder = (options.dir or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    if not (cuts := enter_namespace()):
        print("Skipping network cuts: they need root, nft and a network namespace.")
    if not can_mount():
        print("Skipping slow drives, failed drives and lost writes: they need /dev/fuse.")
    if not shutil.which("socat"):
        print("Skipping tunnels: they need socat.")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    run(Plan(*(getattr(options, field.name) for field in dataclasses.fields(Plan))), folder, cuts)
    verdict = judge([load(folder / "record.jsonl")])
    print(verdict.report())
    if verdict.violations:
        print(f"The record, the logs and the cluster's files are in {folder}.")
        return 1
    if options.dir:
        (folder / "pond" / "logs").rename(folder / "logs")
    shutil.rmtree(folder / "pond" if options.dir else folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
