"""Boot storms, one after another. Each checks its own bytes, and the record keeps its verdict."""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from .demands import PATIENCE, Stuck, demand, remove_all
from .pond import PROGRAM, Pond
from .record import CLEARED, STORM_NAME, STORMS, Recorder, Storm

BOOT = 30.0
BYTES_A_DESKTOP = 12 << 20  # One copy of what it writes in a boot, with room for the cleaner.
OVERRUN = 600.0
LAPSE = re.compile(r"storm: failed after ([\d.]+) s: (.*)")
ROUNDING = 0.1
BOOTING = "storm: booting"


class Storms(threading.Thread):
    """None boots for much past `end`. Their hosts must be on this machine."""

    def __init__(self, pond: Pond, desktops: int, hosts: list[str], end: float,
                 boot: float = BOOT) -> None:
        super().__init__(daemon=True)
        self._pond, self._desktops, self._hosts, self._end = pond, desktops, hosts, end
        self._seconds = boot
        self.wanted = True
        self.boots_until = 0.0  # When the latest boot ends.

    def run(self) -> None:
        clearers = []
        while self.wanted and (left := self._end - self._pond.clock()) > 0:
            storm = self._boot(min(self._seconds, left + 1))
            self._pond.recorder.add(storm)
            if storm.wrong:
                break  # Its disks are kept, and take the next one's room.
            if storm.name:  # The next one does not wait, so that it may start in an outage.
                clearers.append(threading.Thread(target=self._clear, args=[storm.name]))
                clearers[-1].start()
            if not storm.read_back:
                time.sleep(2)
        for clearer in clearers:
            clearer.join()
        self._pond.command("disk", "ls", STORMS, "--json")

    def _clear(self, name: str) -> None:
        """What it left is listed for the checker, and removed: repair may need the room."""
        deadline = time.monotonic() + max(0, self._end - self._pond.clock()) + PATIENCE
        with contextlib.suppress(Stuck):
            demand(self._pond, CLEARED, lambda: remove_all(self._pond, name) or not self.wanted,
                   deadline)

    def _boot(self, seconds: float) -> Storm:
        words = f"""bench storm --json --desktops {self._desktops} --seconds {seconds:.1f}
            --images 2 --image-size 1G --clones {self._desktops} --host""".split() + self._hosts
        storm = Storm(self._desktops, self._pond.clock(), hosts=self._hosts)
        lines = []
        with tempfile.TemporaryFile("w+") as output:
            with subprocess.Popen(self._pond.line(*words), stdout=output, stderr=subprocess.PIPE,
                                  text=True) as child:
                (limit := threading.Timer(seconds + OVERRUN, child.kill)).start()
                for line in child.stderr or []:
                    lines.append((self._pond.clock(), line.rstrip()))
                    if line.startswith(BOOTING):
                        self.boots_until = self._pond.clock() + seconds
            limit.cancel()
            output.seek(0)
            report = output.read()
        storm.end = self._pond.clock()
        _read_errors(storm, lines, report)
        if report:
            _read_report(storm, report)
        else:
            storm.failures = [f"status {child.returncode}: {lines[-1][1] if lines else ''}"]
        if child.returncode < 0:
            storm.failures.append("it hung or crashed")
        return storm


def _read_errors(storm: Storm, lines: list[tuple[float, str]], report: str) -> None:
    """Keeps the last of each kind of line."""
    def when(*starts: str) -> float:
        return next((at for at, line in lines if line.startswith(starts)), 0.0)

    storm.booted = when(BOOTING)
    storm.stopped = when("storm: detaching the desktops", "storm: removing", "millpond:")
    storm.stopped = storm.stopped or storm.end
    storm.lapses = [(at - float(lapse[1]) - ROUNDING, at, lapse[2])
                    for at, line in lines if (lapse := LAPSE.match(line))]
    storm.remarks = list({re.sub(r"[\d\s]+", "", line): line for _, line in lines}.values())
    storm.name = next(iter(re.findall(STORM_NAME, " ".join([report, *storm.remarks]))), "")


def _read_report(storm: Storm, text: str) -> None:
    report = json.loads(text)
    tally = report["tally"]
    storm.seconds = report["seconds"]
    storm.requests = (sum(kind["count"] for kind in tally["latencies"].values())
                      - tally["never_issued"])
    storm.snapshots, storm.read_back = tally["snapshots"]["count"], tally["read_back_bytes"]
    storm.wrong = tally["wrong_reads"]["first"]
    if tally["failures"]["count"] > len(storm.lapses):
        storm.failures = [f"not all of these were timed: {tally['failures']}"]


def main() -> None:
    """Records in Unix time, as a cluster's machines do."""
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises.storm", description=__doc__)
    parser.add_argument("hosts", nargs="+", metavar="HOST", help="on this machine")
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--desktops", type=int, required=True)
    parser.add_argument("--seconds", type=float, required=True, help="of all the storms together")
    parser.add_argument("--boot", type=float, default=BOOT, help="seconds of each")
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    options = parser.parse_args()
    pond = Pond(options.program, options.config, Recorder(options.record), time.time)
    Storms(pond, options.desktops, options.hosts, time.time() + options.seconds, options.boot).run()


if __name__ == "__main__":
    main()
