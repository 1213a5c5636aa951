"""VMs under libvirt whose drives change, or whose machines are unusual."""

import contextlib
import os
import re
import shutil
import signal
from pathlib import Path
from typing import Iterator

import pytest

import test_libvirt
import test_libvirt_memory
from cluster import Cluster, wait_until
from libvirt_machine import Machine, device_xml, domain_xml, export_of
from test_libvirt import Machines, boot, medium_device, plain_device
from test_libvirt_memory import PROXY

shared_site, shared_cluster = test_libvirt.shared_site, test_libvirt.shared_cluster
machines, vm, proxies = test_libvirt.machines, test_libvirt.vm, test_libvirt_memory.proxies


@contextlib.contextmanager
def changed_command(machines: Machines, old: str, new: str) -> Iterator[None]:
    """Changes how the hooks and the services run millpond."""

    def change(before: str, after: str) -> None:
        for machine in machines:
            machine.stop_service()
            script = machine.root / "millpond"
            script.write_text(script.read_text().replace(before, after))
            machine.start_service()

    change(old, new)
    try:
        yield
    finally:
        change(new, old)


@pytest.mark.parametrize("edit", ["disks", "snapshot"])
def test_no_xml_gives_a_vms_drives_other_contents(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path, edit: str
) -> None:
    (a, b), file = machines, tmp_path / "edited.xml"
    xml = a.virsh("dumpxml", "vm", "--migratable")
    if edit == "disks":
        xml = re.sub(f"name='{vm}(-idle)?'", lambda m: f"name='{vm}{'' if m[1] else '-idle'}'", xml)
    else:
        shared_cluster.cli("snapshot", "create", other := f"{vm}@other")
        xml = re.sub(f"name='{vm}@new[^']*", f"name='{export_of(shared_cluster, other)}", xml)
    file.write_text(xml)
    assert "but this XML has" in a.migrate(b, f"--xml={file}", status=1)
    a.wait_for_stamp(serial=1)
    a.virsh("save", "vm", tmp_path / "save")
    file.write_text(xml.replace('serial="0"', 'serial="1"'))
    assert "but this XML has" in a.virsh("restore", tmp_path / "save", "--xml", file, status=1)
    edited = shutil.copy(tmp_path / "save", tmp_path / "edited")
    a.virsh("save-image-define", edited, file)
    assert "gives a drive other contents" in a.virsh("restore", edited, status=1)
    a.virsh("restore", tmp_path / "save")
    a.wait_for_work()


@pytest.fixture
def next_medium(shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path) -> Path:
    """Starts the VM with a snapshot as its CD, and gives the XML for another."""
    drives = []
    for name in (f"{vm}@one", f"{vm}@two"):
        shared_cluster.cli("snapshot", "create", name)
        drives.append(medium_device(export_of(shared_cluster, name)))
    boot(machines, domain_xml(device_xml(shared_cluster, vm) + drives[0]), tmp_path)
    (tmp_path / "drive.xml").write_text(drives[1])
    return tmp_path / "drive.xml"


def test_a_save_fits_though_its_stamp_has_the_medium_before(
    machines: Machines, next_medium: Path
) -> None:
    a = machines[0]
    a.service.send_signal(signal.SIGSTOP)
    try:
        a.virsh("update-device", "vm", next_medium, "--live", "--force")
        a.virsh("managedsave", "vm")
    finally:
        a.service.send_signal(signal.SIGCONT)
    a.virsh("start", "vm")
    assert a.virsh("domstate", "--reason", "vm") == "running (restored)"


def test_no_edit_of_a_save_puts_an_ejected_snapshot_back(
    machines: Machines, vm: str, next_medium: Path, tmp_path: Path
) -> None:
    a, file, save = machines[0], tmp_path / "edited.xml", tmp_path / "save"

    def write_with_first_medium(xml: str) -> None:
        file.write_text(re.sub(f"name='{vm}@two[^']*", f"name='{vm}@one", xml))

    write_with_first_medium(domain_xml(next_medium.read_text() + plain_device(f"{vm}@new", "vda")))
    a.virsh("destroy", "vm")
    a.virsh("create", file, "--paused")
    a.virsh("update-device", "vm", next_medium, "--live", "--force")
    wait_until(lambda: f"hdc={vm}@two" in a.virsh("dumpxml", "vm"), "the new stamp")
    a.virsh("save", "vm", save)
    write_with_first_medium(a.virsh("save-image-dumpxml", save))
    a.virsh("save-image-define", save, file)
    assert "but this XML has" in a.virsh("restore", save, status=1)


def test_no_stale_xml_migrates_a_vm_onto_an_earlier_medium(
    machines: Machines, next_medium: Path, tmp_path: Path
) -> None:
    (a, b), file = machines, tmp_path / "dumped.xml"
    file.write_text(a.virsh("dumpxml", "vm", "--migratable"))
    with (a.root / "service.log").open() as log:
        log.read()
        a.virsh("update-device", "vm", next_medium, "--live", "--force")
        wait_until(lambda: "drives of the VM vm: done" in log.read(), "the word to the host")
    assert "this XML is from before" in a.migrate(b, f"--xml={file}", status=1)
    a.wait_for_stamp(serial=1)
    file.write_text(a.virsh("dumpxml", "vm", "--migratable"))
    a.migrate(b, f"--xml={file}")
    b.wait_for_work()


@pytest.mark.parametrize("has_disk", [True, False])
def test_nor_does_stale_xml_before_the_service_has_seen_the_change(
    machines: Machines, next_medium: Path, tmp_path: Path, has_disk: bool
) -> None:
    (a, b), file = machines, tmp_path / "dumped.xml"
    if not has_disk:
        start_with_the_medium_alone(a, tmp_path)
    file.write_text(a.virsh("dumpxml", "vm", "--migratable"))
    with a.frozen_service():
        a.virsh("update-device", "vm", next_medium, "--live", "--force")
        assert "this XML is from before" in a.migrate(b, f"--xml={file}", status=1)
    a.wait_for_stamp(serial=1)
    a.migrate(b)


def start_with_the_medium_alone(machine: Machine, folder: Path) -> None:
    file = folder / "vm.xml"
    file.write_text(re.sub("(?s)<disk .*?</disk>", "", file.read_text(), count=1))
    machine.virsh("destroy", "vm")
    machine.virsh("create", file, "--paused")
    machine.wait_for_stamp()


def test_no_edit_gives_a_vm_of_printed_snapshots_another(
    shared_cluster: Cluster, machines: Machines, vm: str, next_medium: Path, tmp_path: Path
) -> None:
    (a, b), file, save = machines, tmp_path / "edited.xml", tmp_path / "save"
    start_with_the_medium_alone(a, tmp_path)
    one, two = (export_of(shared_cluster, f"{vm}@{name}") for name in ("one", "two"))
    file.write_text(a.virsh("dumpxml", "vm", "--migratable").replace(f"'{one}'", f"'{two}'"))
    assert "but this XML has" in a.migrate(b, f"--xml={file}", status=1)
    file.write_text(file.read_text().replace(one, two))  # in the stamp too
    assert "another snapshot in place of" in a.migrate(b, f"--xml={file}", status=1)
    a.virsh("save", "vm", save)
    file.write_text(a.virsh("save-image-dumpxml", save).replace(f"'{one}'", f"'{two}'"))
    a.virsh("save-image-define", edited := shutil.copy(save, tmp_path / "edited"), file)
    assert "but this XML has" in a.virsh("restore", edited, status=1)
    a.virsh("restore", save)


def test_a_vm_of_printed_snapshots_needs_no_service(
    machines: Machines, next_medium: Path, tmp_path: Path
) -> None:
    a, b = machines
    start_with_the_medium_alone(a, tmp_path)
    with a.frozen_service(), b.frozen_service():
        a.migrate(b)
        b.virsh("update-device", "vm", next_medium, "--live", "--force")
        b.virsh("save", "vm", tmp_path / "save")
        b.virsh("restore", tmp_path / "save")


def test_a_save_that_root_cannot_open_is_checked_against_its_xml(
    machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, xml = machines[0], tmp_path / "later.xml"
    for name in ("old", "later"):
        xml.write_text(a.virsh("dumpxml", "vm", "--migratable"))
        a.virsh("save", "vm", tmp_path / name)
        if name == "old":
            a.virsh("restore", tmp_path / name)
            a.wait_for_work()
        os.chown(tmp_path / name, 1, 1)
    squashed = "setpriv --bounding-set=-dac_override,-dac_read_search"
    with a.replaced_hook(a.hook.read_text().replace("exec millpond", f"exec {squashed} millpond")):
        assert squashed in a.hook.read_text()
        assert "another stamp" in a.virsh("restore", tmp_path / "old", "--xml", xml, status=1)
        a.virsh("restore", tmp_path / "later", "--xml", xml)
    a.wait_for_work()


def test_no_disk_is_copied_onto_itself_between_machines_with_no_host(
    shared_cluster: Cluster, machines: Machines, proxies: None, vm: str, tmp_path: Path
) -> None:
    tables = re.split(r"(?m)^(?=\[)", shared_cluster.config.read_text())
    bare = shared_cluster.dir / "no-host.toml"
    bare.write_text("".join(table for table in tables if not table.startswith("[host")))
    with changed_command(machines, str(shared_cluster.config), str(bare)):
        test_libvirt_memory.test_no_migration_copies_a_disk_with_a_token_onto_itself(
            shared_cluster, machines, proxies, vm, tmp_path, PROXY)


def test_blockcommit_works_after_a_restart_on_an_overlay(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    boot(machines, domain_xml(device_xml(shared_cluster, vm)), tmp_path)
    a.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata",
            "--diskspec", f"vda,file={tmp_path}/overlay")
    a.virsh("destroy", "vm")
    a.virsh("start", "vm")
    a.wait_for_work()
    a.virsh("blockcommit", "vm", "vda", "--active", "--pivot")
    a.migrate(b)
    b.wait_for_work()


def test_a_disk_that_leaves_its_vm_after_a_restart_is_free(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    medium = f"{vm}-idle"
    boot(machines, domain_xml(device_xml(shared_cluster, vm) + medium_device(medium)), tmp_path)
    shared_cluster.restart_host()
    machines[0].wait_for_work()
    assert "in use" in shared_cluster.refused("disk", "rm", medium)
    machines[0].virsh("change-media", "vm", "hdc", "--eject", "--force")
    wait_until(lambda: not shared_cluster.cli("disk", "rm", medium, status=None).returncode,
               "its removal")


def test_no_xml_restores_a_vm_of_printed_snapshots_on_another(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, file = machines[0], tmp_path / "edited.xml"
    shared_cluster.cli("snapshot", "create", f"{vm}@other")
    own, other = (export_of(shared_cluster, f"{vm}@{name}") for name in ("new", "other"))
    file.write_text(domain_xml(device_xml(shared_cluster, f"{vm}@new")))
    a.virsh("destroy", "vm")
    a.virsh("create", file, "--paused")
    a.virsh("save", "vm", tmp_path / "save")
    file.write_text(a.virsh("save-image-dumpxml", tmp_path / "save").replace(own, other))
    assert "but this XML has" in a.virsh("restore", tmp_path / "save", "--xml", file, status=1)
    a.virsh("restore", tmp_path / "save")
