"""VMs under libvirt, running and saved, while the last release becomes this version."""

from pathlib import Path

import pytest

from cluster import MILLPOND, wait_until
from guest import advance, finish, start_guests
from libvirt_machine import Machine, create_guest, device_xml, domain_xml
from test_libvirt import boot, site
from test_libvirt_memory import slow_saves
from test_upgrade import RELEASE, replace_master_key, upgrade, wait_for_the_new_level


def install(machine: Machine, former: object, program: object) -> None:
    """The hook and the service change with the package."""
    command = machine.root / "millpond"
    command.write_text(command.read_text().replace(str(former), str(program)))
    machine.stop_service()
    machine.start_service()


@pytest.mark.skipif(not RELEASE.exists(), reason="run scripts/build-release")
def test_running_and_saved_vms_outlast_an_upgrade(tmp_path: Path) -> None:
    with site(tmp_path, str(RELEASE)) as (cluster, (a, b)):
        for machine in (a, b):
            install(machine, MILLPOND, RELEASE)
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

        install(b, RELEASE, MILLPOND)
        upgrade(cluster, "manager0")
        upgrade(cluster, "node1", "host1")
        assert "in use on host0" in b.virsh("start", "vm", status=1)
        for source, destination in ((a, b), (b, a)):
            source.migrate(destination)
            destination.wait_for_work()
        advance(guests)

        install(a, RELEASE, MILLPOND)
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
