"""What metrics and logs show of the paths that a run reached."""

import contextlib
import re
import urllib.request

from .dev import DevPond
from .record import Sighting

LINES = {"no longer holds the blocks of": "drives that dropped hollow segments",
         "is blank: keeping the log": "pools replaced beside their logs",
         "stopping drive": "drives restarted in a running node"}
GAUGES = {"node": ("millpond_pool_unsettled_bytes", "bytes in scattered segments"),
          "host": ("millpond_host_cache_file_bytes", "bytes in hosts' cache files")}
PINNED = "millpond_log_pinned_bytes"
FILE_READS = "millpond_host_cache_file_read_bytes_total"


def note_state(pond: DevPond, fault: str, names: list[str]) -> None:
    """What these processes hold just before a fault."""
    for role, (gauge, what) in GAUGES.items():
        if own := [name for name in names if name.startswith(role)]:
            held = sum(_metric(pond, role, name, gauge) for name in own)
            pond.recorder.add(Sighting(f"{what} at a fault: {fault}", held))


def note_cache_reads(pond: DevPond, names: list[str]) -> None:
    """Of hosts that are about to stop, and to forget the count."""
    read = sum(_metric(pond, "host", name, FILE_READS) for name in names if name.startswith("host"))
    pond.recorder.add(Sighting("bytes that guests read from hosts' cache files", read))


def is_settled(pond: DevPond) -> bool:
    """Whether no log keeps room for its pool. A node that does not say has not let it go."""
    return all(_metric(pond, "node", name, PINNED, 1) == 0 for name in pond.names("node"))


def note_logs(pond: DevPond) -> None:
    text = "".join(path.read_text(errors="replace") for path in (pond.folder / "logs").iterdir())
    for words, what in LINES.items():
        pond.recorder.add(Sighting(what, text.count(words)))


def _metric(pond: DevPond, role: str, name: str, metric: str, unknown: int = 0) -> int:
    address = pond.tables(role)[name]["metrics_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(f"http://{address}/metrics", None, 0.5) as page:
        values = re.findall(rf"^{metric}(?:{{.*}})? (\S+)$", page.read().decode(), re.MULTILINE)
        return int(sum(map(float, values))) if values else unknown
    return unknown
