"""What a host with a credential is given, and for how long."""

import nbd

from cluster import Cluster
from test_hosts_alone import machine_of
from test_map import needs_devices, unmap_all

BLOCK = b"x" * 4096


def maps(cluster: Cluster, host: str, name: str) -> bool:
    try:
        result = machine_of(cluster, host).cli("disk", "map", name, status=None)
    finally:
        unmap_all(cluster)
    assert result.returncode == 0 or "has not been given" in result.stderr
    return result.returncode == 0


def snapshot_for_any_host(cluster: Cluster) -> str:
    """The printed name of a new snapshot of `d`, which this gives only to host0."""
    cluster.cli("snapshot", "create", "d@s")
    return str(cluster.json("disk", "attach", "d@s", "--host", "host0", "--libvirt")[0]["export"])


def serves(cluster: Cluster, host: str, export: str) -> bool:
    try:
        client = cluster.connect(export, host)
    except nbd.Error:
        return False
    assert client.pread(len(BLOCK), 0) == BLOCK
    return True


@needs_devices
def test_a_cancelled_migration_leaves_the_disk_given_to_its_source(strict: Cluster) -> None:
    strict.cli("disk", "attach", "d", "--host", "host0", "--libvirt")
    strict.cli("disk", "migrate", "d", "--to", "host1")
    strict.cli("disk", "migrate", "d", "--cancel")
    strict.cli("disk", "detach", "d")
    assert not maps(strict, "host1", "d"), "the destination still opens the disk"
    assert maps(strict, "host0", "d"), "the source is refused the disk"


@needs_devices
def test_a_finished_migration_gives_the_disk_to_its_destination(strict: Cluster) -> None:
    strict.cli("disk", "attach", "d", "--host", "host0", "--libvirt")
    source = strict.connect(strict.attach("d", "host0", "--qemu"))
    source.pwrite(BLOCK, 0)
    name = strict.json("disk", "migrate", "d", "--to", "host1")[0]["export"]
    moved = strict.connect(name, "host1")
    source.shutdown()
    moved.pwrite(BLOCK, 0)
    moved.shutdown()
    strict.cli("disk", "detach", "d")
    strict.write("d", 0, BLOCK, "host0")  # which ends the destination's attachment
    assert maps(strict, "host1", "d")


def test_a_snapshots_reader_outlasts_restarts_after_its_disk_has_left(strict: Cluster) -> None:
    strict.write("d", 0, BLOCK, "host1")
    export = snapshot_for_any_host(strict)
    assert serves(strict, "host1", export)
    strict.write("d", 0, BLOCK, "host0")
    strict.kill("manager0")
    strict.start("manager0")
    strict.wait_for_health("ok")
    strict.restart_host("host1")
    assert serves(strict, "host1", export), "the reader cannot reconnect"


def test_a_former_host_is_refused_a_later_snapshot(strict: Cluster) -> None:
    strict.write("d", 0, b"o" * len(BLOCK), "host1")
    strict.cli("disk", "detach", "d", "--force")
    strict.write("d", 0, BLOCK, "host0")
    export = snapshot_for_any_host(strict)
    assert serves(strict, "host0", export)
    assert not serves(strict, "host1", export), "it reads what was written after it lost the disk"


@needs_devices
def test_a_host_maps_a_snapshot_that_it_was_given(strict: Cluster) -> None:
    strict.cli("snapshot", "create", "d@s")
    strict.cli("disk", "attach", "d@s", "--host", "host1")
    assert maps(strict, "host1", "d@s"), "it is told to run the command that has been run"
