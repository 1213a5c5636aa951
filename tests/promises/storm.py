"""Boot storms, one after another. Each checks its own bytes, and the record keeps its verdict."""

import argparse
import json
import re
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from .pond import PROGRAM, Pond
from .record import Recorder, Storm

BOOT = 30.0
BYTES_A_DESKTOP = 12 << 20  # One copy of what it writes in a boot, with room for the cleaner.
OVERRUN = 600.0


class Storms(threading.Thread):
    """None boots for much past `end`. Their hosts must be on this machine."""

    def __init__(self, pond: Pond, desktops: int, hosts: list[str], end: float,
                 clock: Callable[[], float] = time.monotonic) -> None:
        super().__init__(daemon=True)
        self._pond, self._desktops, self._hosts, self._end = pond, desktops, hosts, end
        self._clock = clock
        self.wanted = True

    def run(self) -> None:
        while self.wanted and (left := self._end - self._clock()) > 0:
            storm = self._boot(min(BOOT, left + 1))
            self._pond.recorder.add(storm)
            if storm.wrong:
                return  # Its disks are kept, and take the next one's room.
            if not storm.read_back:
                time.sleep(2)

    def _boot(self, seconds: float) -> Storm:
        words = f"""bench storm --json --desktops {self._desktops} --seconds {seconds:.1f}
            --images 2 --image-size 1G --clones {self._desktops} --host""".split() + self._hosts
        storm = Storm(self._desktops, self._clock())
        try:
            result = subprocess.run(self._pond.line(*words), capture_output=True, text=True,
                                    timeout=seconds + OVERRUN)
            if result.stdout:
                _read_report(storm, result.stdout)
            else:
                last = result.stderr.strip().rpartition("\n")[2]
                storm.failures = [f"status {result.returncode}: {last}"]
            storm.remarks = _digest(result.stderr)
        except subprocess.TimeoutExpired as late:
            storm.failures = ["it hung"]
            storm.remarks = _digest((late.stderr or b"").decode())
        storm.end = self._clock()
        return storm


def _digest(errors: str) -> list[str]:
    """The last of each kind of line."""
    return list({re.sub(r"[\d\s]+", "", line): line for line in errors.splitlines()}.values())


def _read_report(storm: Storm, text: str) -> None:
    report = json.loads(text)
    tally = report["tally"]
    storm.seconds = report["seconds"]
    storm.requests = (sum(kind["count"] for kind in tally["latencies"].values())
                      - tally["never_issued"])
    storm.snapshots, storm.read_back = tally["snapshots"]["count"], tally["read_back_bytes"]
    storm.wrong, storm.failures = tally["wrong_reads"]["first"], tally["failures"]["first"]


def main() -> None:
    """Records in Unix time, as a cluster's machines do."""
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises.storm", description=__doc__)
    parser.add_argument("hosts", nargs="+", metavar="HOST", help="on this machine")
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--desktops", type=int, required=True)
    parser.add_argument("--seconds", type=float, required=True, help="of all the storms together")
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    options = parser.parse_args()
    pond = Pond(options.program, options.config, Recorder(options.record))
    Storms(pond, options.desktops, options.hosts, time.time() + options.seconds, time.time).run()


if __name__ == "__main__":
    main()
