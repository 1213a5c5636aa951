"""VMs under libvirt, running and saved, while a release becomes this version."""

from pathlib import Path

import pytest

from cluster import MILLPOND, wait_until
from guest import advance, finish, start_guests
from libvirt_machine import Machine, create_guest, device_xml, domain_xml
from test_libvirt import boot, site
from test_libvirt_memory import slow_saves
from test_upgrade import from_each_release, replace_master_key, upgrade, wait_for_the_new_level


def install(machine: Machine, former: object, program: object) -> None:
    """The hook and the service change with the package."""
    command = machine.root / "millpond"
    command.write_text(command.read_text().replace(str(former), str(program)))
    machine.stop_service()
    machine.start_service()


@from_each_release
def test_running_and_saved_vms_outlast_an_upgrade(tmp_path: Path, release: Path) -> None:
    if not release.exists():
        pytest.skip("run scripts/build-release")
    with site(tmp_path, str(release)) as (cluster, (a, b)):
        for machine in (a, b):
            install(machine, MILLPOND, release)
        xml = {}
        for disk in ("saved", "running"):
            create_guest(cluster, disk, tmp_path)
            xml[disk] = domain_xml(device_xml(cluster, disk))
        boot((a, b), xml["saved"], tmp_path)
        with slow_saves(a):
            a.virsh("save", "vm", tmp_path / "save")
        boot((a, b), xml["running"], tmp_path)
        guests = start_guests(cluster, 1, "host1", reconnects=True)
        replace_master_key(cluster)

        install(b, release, MILLPOND)
        upgrade(cluster, "manager0")
        upgrade(cluster, "node1", "host1")
        assert "in use on host0" in b.virsh("start", "vm", status=1)
        for source, destination in ((a, b), (b, a)):
            source.migrate(destination)
            destination.wait_for_work()
        advance(guests)

        install(a, release, MILLPOND)
        upgrade(cluster, "node0", "host0")
        a.wait_for_work()
        upgrade(cluster, "node2")
        wait_for_the_new_level(cluster)
        a.migrate(b)
        b.wait_for_work()
        b.virsh("destroy", "vm")
        wait_until(lambda: not a.virsh("list", "--name"), "the source's end")

        b.virsh("restore", tmp_path / "save")
        b.wait_for_work()
        finish(guests)
        assert cluster.json("check")["faults"] == []
