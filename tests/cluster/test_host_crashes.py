"""A host that keeps crashing."""

from pathlib import Path
from signal import SIGABRT, SIGKILL
from typing import Callable

from cluster import Cluster, wait_until


def test_only_a_crash_leaves_a_note_for_the_next_run(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(hosts=1)
    note = Path(cluster.socket() + ".crashed")
    for number in (SIGABRT, SIGKILL):
        cluster.kill("host0", number=number)
        assert note.exists() == (number == SIGABRT)
        cluster.start("host0")
        wait_until(lambda: not note.exists(), "the note being taken")
