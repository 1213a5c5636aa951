"""What metrics and logs show of the paths that a run reached."""

import contextlib
import re
import urllib.request

from .cache_file import master_key, packed_sectors
from .dev import DevPond
from .record import Cached, Sighting
from .stamp import stamps_in

LINES = {"no longer holds the blocks of": "drives that dropped incomplete segments",
         "is blank: keeping the log": "pools replaced beside their logs",
         "stopping drive": "drives restarted in a running node"}
GAUGES = {"node": ("millpond_pool_unsettled_bytes", "bytes in scattered segments"),
          "host": ("millpond_host_cache_file_bytes", "bytes in hosts' cache files")}
CACHE_BYTES = 32 << 20
# The data of a pointer to 512 KiB or more: docs/dev/formats/log.md.
POINTER = re.compile(rb"\x01\0\0\0.{20}\xff{16}", re.DOTALL)
LOG_SAMPLE = 32 << 20
PINNED = "millpond_log_pinned_bytes"
FILE_READS = "millpond_host_cache_file_read_bytes_total"


def note_state(pond: DevPond, fault: str, names: list[str]) -> None:
    """What these processes hold just before a fault."""
    for role, (gauge, what) in GAUGES.items():
        if own := [name for name in names if name.startswith(role)]:
            held = sum(_metric(pond, role, name, gauge) for name in own)
            pond.recorder.add(Sighting(f"{what} at a fault: {fault}", held))


def note_caches(pond: DevPond, names: list[str]) -> None:
    """Of hosts that are about to stop, and to forget what they have read."""
    hosts = [name for name in names if name.startswith("host")]
    for host in hosts:
        pond.recorder.add(Cached(host, stamps_in(_cache_file(pond, host))))
    read = sum(_metric(pond, "host", host, FILE_READS) for host in hosts)
    pond.recorder.add(Sighting("bytes that guests read from hosts' cache files", read))


def note_packed_caches(pond: DevPond) -> None:
    """What hosts' cache files hold encrypted. It takes too long to be a part of a timed fault."""
    key = master_key(pond.folder)
    for host in pond.names("host"):
        pond.recorder.add(Cached(host, stamps_in(packed_sectors(key, _cache_file(pond, host)))))


def is_settled(pond: DevPond) -> bool:
    """Whether no log keeps room for its pool. A node that does not say has not let it go."""
    return all(_metric(pond, "node", name, PINNED, 1) == 0 for name in pond.names("node"))


def note_logs(pond: DevPond) -> None:
    text = "".join(path.read_text(errors="replace") for path in (pond.folder / "logs").iterdir())
    for words, what in LINES.items():
        pond.recorder.add(Sighting(what, text.count(words)))
    for path in pond.folder.glob("node*/**/log"):
        with path.open("rb") as file:
            pointers = len(POINTER.findall(file.read(LOG_SAMPLE)))
        pond.recorder.add(Sighting("pointers to large writes, in logs at the end", pointers))


def _cache_file(pond: DevPond, host: str) -> bytes:
    with contextlib.suppress(FileNotFoundError), open(pond.files(host) / "cache", "rb") as file:
        return file.read(CACHE_BYTES)
    return b""


def _metric(pond: DevPond, role: str, name: str, metric: str, unknown: int = 0) -> int:
    address = pond.tables(role)[name]["metrics_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(f"http://{address}/metrics", None, 0.5) as page:
        values = re.findall(rf"^{metric}(?:{{.*}})? (\S+)$", page.read().decode(), re.MULTILINE)
        return int(sum(map(float, values))) if values else unknown
    return unknown
