"""From the last release, which scripts/build-release builds, to this version."""

import random
import signal
from pathlib import Path
from typing import Iterator

import pytest

from cluster import KIB, MIB, MILLPOND, Cluster, assert_same, run, wait_until
from guest import advance, finish, start_guests, stream

RELEASE = Path(__file__).parents[2] / "build" / "release" / "0.6.0" / "millpond"
MACHINES = 3


@pytest.fixture
def sizes() -> dict[str, str]:
    """The logs are small, so that they wrap."""
    return {"log_size": "16M", "host_memory": "32M"}


@pytest.fixture
def old(tmp_path: Path, sizes: dict[str, str]) -> Iterator[Cluster]:
    """Machine N is etcdN, managerN, nodeN and hostN."""
    if not RELEASE.exists():
        pytest.skip("run scripts/build-release")
    cluster = Cluster(tmp_path / "pond")
    cluster.program = str(RELEASE)
    try:
        counts = {role: MACHINES for role in ("etcd", "managers", "nodes", "hosts")}
        cluster.up(**counts, **sizes, pool_size="1G", node_cache="8M")
        yield cluster
    finally:
        cluster.destroy()


def store_a_family(cluster: Cluster) -> dict[str, bytes]:
    """An image, a clone with odd writes, a snapshot of that, and its clone. Returns their bytes."""
    chance = random.Random(1)
    contents = bytearray(chance.randbytes(12 * MIB))
    cluster.create("base", len(contents))
    cluster.write("base", 0, bytes(contents))
    stored = {}
    for parent, child in (("base", "child"), ("child", "grandchild")):
        cluster.cli("snapshot", "create", f"{parent}@s")
        stored[parent] = stored[f"{parent}@s"] = bytes(contents)
        cluster.cli("clone", f"{parent}@s", child)
        client = cluster.open(child)
        for _ in range(50):
            data = chance.randbytes(chance.choice([512, 4 * KIB, 37 * KIB]))
            offset = chance.randrange(0, len(contents) - len(data), 512)
            client.pwrite(data, offset)
            contents[offset : offset + len(data)] = data
        client.shutdown()
    return {**stored, "grandchild": bytes(contents)}


def assert_stored(cluster: Cluster, stored: dict[str, bytes], host: str) -> None:
    for export, contents in stored.items():
        assert_same(cluster.read(export, host=host), contents, export)


def test_what_the_release_stored_opens_whole(old: Cluster) -> None:
    stored = store_a_family(old)
    guests = start_guests(old, 2)
    old.kill_all()  # Their last writes are only in the logs.
    for guest in guests:
        guest.stop()

    old.program = MILLPOND
    old.up()
    old.wait_for_health("ok")
    assert_stored(old, stored, "host0")
    for guest in guests:
        guest.check(old.read(guest.disk))
    assert old.json("check")["faults"] == []


def test_one_machine_at_a_time_under_load(old: Cluster) -> None:
    stored = store_a_family(old)
    old.cli("disk", "detach", "base", "child", "grandchild")
    hosts = [f"host{number}" for number in range(MACHINES)]
    guests = [guest for host in hosts for guest in start_guests(old, 1, host, reconnects=True)]

    old.program = MILLPOND
    for number in range(MACHINES):
        machine = [f"{role}{number}" for role in ("etcd", "manager", "node", "host")]
        old.kill(*machine, number=signal.SIGTERM)
        advance([guest for guest in guests if guest.host not in machine])
        old.start(*machine)
        old.wait_for_health("ok")
        advance(guests)
        # Hosts of both versions make, and read, what the other version reads and made.
        name = f"mixed{number}"
        old.cli("clone", "child@s", name)
        written = bytes([number + 1]) * (MIB + 512)
        old.write(name, 0, written, hosts[number])
        old.cli("snapshot", "create", f"{name}@s")
        stored[f"{name}@s"] = written + stored["child@s"][len(written) :]
        for host in hosts:
            assert_stored(old, {f"{name}@s": stored[f"{name}@s"]}, host)

    finish(guests)
    assert_stored(old, stored, "host1")
    assert old.json("check")["faults"] == []


def upgrade(cluster: Cluster, *names: str) -> None:
    cluster.program = MILLPOND
    cluster.kill(*names, number=signal.SIGTERM)
    cluster.start(*names)
    cluster.wait_for_health("ok")


@pytest.mark.parametrize("role", ["node", "host"])
def test_the_release_cannot_rejoin_once_all_are_upgraded(old: Cluster, role: str) -> None:
    old.kill_all()
    old.program = MILLPOND
    old.up()
    old.wait_for_health("ok")
    old.kill(f"{role}0")
    error = run(RELEASE, "--config", old.config, role, f"--name={role}0", status=1).stderr
    assert f"{role} {role}0 runs an older millpond" in error and "upgrade it" in error
    old.start(f"{role}0")
    old.wait_for_health("ok")


def write_in_every_way(cluster: Cluster, stored: dict[str, bytes]) -> None:
    """On host0: parts of an image's blocks, which are destaged, and a stream, whose end is not."""
    cluster.cli("clone", "base@s", "patched")
    contents = bytearray(stored["base@s"])
    client = cluster.open("patched", "host0")
    for offset in range(512, 2 * MIB, 20 * KIB):
        contents[offset : offset + KIB] = data = random.Random(offset).randbytes(KIB)
        client.pwrite(data, offset)
    client.shutdown()
    cluster.cli("disk", "detach", "patched")
    stored["patched"] = bytes(contents)

    stored["streamed"] = random.Random(2).randbytes(120 * MIB)
    cluster.create("streamed", 120 * MIB)
    stream(cluster.open("streamed", "host0"), stored["streamed"], 8 * MIB)


@pytest.mark.parametrize("sizes", [{"log_size": "256M", "host_memory": "512M"}], ids=["roomy"])
def test_the_last_old_host_takes_over_what_new_ones_wrote(old: Cluster) -> None:
    stored = store_a_family(old)
    old.cli("disk", "detach", "base", "child", "grandchild")
    upgrade(old, *(name for name in old.processes() if name != "host2" and "etcd" not in name))
    write_in_every_way(old, stored)

    old.kill("host0", "host1")
    wait_until(lambda: old.owner("streamed") == "host2", "the takeover")
    assert_stored(old, stored, "host2")
