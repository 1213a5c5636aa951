"""A cluster for one benchmark, driven as the tests drive theirs."""

from __future__ import annotations

import resource
import signal
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

sys.path.append(str(Path(__file__).parents[1] / "tests" / "cluster"))
from cluster import KIB, MIB, MILLPOND, Cluster, assert_same, wait_until  # noqa: E402

__all__ = [
    "BUILD", "KIB", "MIB", "MILLPOND", "Cluster", "assert_same", "scratch_cluster", "wait_until"
]

BUILD = Path(MILLPOND).parent


@contextmanager
def scratch_cluster() -> Iterator[Cluster]:
    """Not yet started. It lives under $TMPDIR, and shows its logs if the benchmark fails."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the cluster is stopped
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "pond", lifetime=24 * 3600)
        try:
            yield cluster
        except BaseException:
            cluster.destroy()
            raise
        cluster.down()
