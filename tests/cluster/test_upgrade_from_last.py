"""From the last release, whose disks are encrypted and have attachments, to this version."""

import signal
from pathlib import Path
from typing import Iterator

import pytest

from cluster import MIB, MILLPOND, Cluster
from guest import advance, finish, start_guests
from test_upgrade import MACHINES, RELEASE, assert_stored, processes_of

LAST = RELEASE.parents[1] / "0.8.0" / "millpond"
HOSTS = [f"host{number}" for number in range(MACHINES)]


@pytest.fixture
def last(tmp_path: Path) -> Iterator[Cluster]:
    if not LAST.exists():
        pytest.skip("run scripts/build-release")
    cluster = Cluster(tmp_path / "pond")
    cluster.program = str(LAST)
    try:
        counts = {role: MACHINES for role in ("etcd", "managers", "nodes", "hosts")}
        cluster.up(**counts, log_size="16M", host_memory="128M", pool_size="1G", node_cache="8M",
                   open_by_name=False)
        yield cluster
    finally:
        cluster.destroy()


def test_the_last_release_upgrades_one_machine_at_a_time_under_load(last: Cluster) -> None:
    guests = [guest for host in HOSTS for guest in start_guests(last, 1, host, reconnects=True)]
    last.create("d", "1M")
    stored: dict[str, bytes] = {}

    def take_snapshots() -> None:
        """Hosts of both versions take them, and read each other's."""
        for host in HOSTS:
            name, contents = f"d@s{99 - len(stored)}", bytes([len(stored) + 1]) * MIB
            last.cli("disk", "detach", "d", "--force")
            last.write("d", 0, contents, host)
            last.cli("snapshot", "create", name)
            stored[name] = contents
            for reader in HOSTS:
                assert_stored(last, {name: contents}, reader)

    take_snapshots()
    printed = {last.attach(name): contents for name, contents in stored.items()}
    last.program = MILLPOND
    for number in range(MACHINES):
        machine = processes_of(number)
        last.kill(*machine, number=signal.SIGTERM)
        advance([guest for guest in guests if guest.host not in machine])
        last.start(*machine)
        last.wait_for_member(HOSTS[number], up=True)
        last.wait_for_health("ok")
        advance(guests)
        take_snapshots()

    finish(guests)
    assert_stored(last, stored | printed, "host0")
    assert last.json("check")["faults"] == []
