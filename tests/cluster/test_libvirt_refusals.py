"""The hook refuses what it cannot check, and a drive that a restart of its host would fail."""

import shutil
import signal
from pathlib import Path

import pytest

import test_libvirt
import test_libvirt_layouts
from cluster import Cluster, run, wait_until
from libvirt_machine import (
    Machine, POLICIES, SOCKET, device_xml, domain_xml, export_of, qemu_waits_for_hosts,
)
from test_libvirt import LENIENT_HOOK, SOURCE, Machines, boot, flash, medium_device, plain_device
from test_libvirt_layouts import start_with_the_medium_alone

shared_site, shared_cluster = test_libvirt.shared_site, test_libvirt.shared_cluster
machines, vm, next_medium = test_libvirt.machines, test_libvirt.vm, test_libvirt_layouts.next_medium
# The guest's `inc %esi` and `mov $3, %ah`, and what makes it only read.
ONLY_READING = {b"\x66\x46": b"\x90\x90", b"\xb4\x03": b"\xb4\x02"}


def refused_boot(machine: Machine, xml: str, folder: Path) -> str:
    machine.virsh("destroy", "vm", status=None)
    (folder / "refused.xml").write_text(xml)
    return machine.virsh("create", folder / "refused.xml", status=1)


def make_reading_image(cluster: Cluster, disk: str, folder: Path) -> str:
    code = (folder / "guest").read_bytes()
    for old, new in ONLY_READING.items():
        assert code.count(old) == 1
        code = code.replace(old, new)
    cluster.create(disk, "4M")
    cluster.write(cluster.attach(disk), 0, code)
    cluster.cli("snapshot", "create", f"{disk}@s")
    return f"{disk}@s"


def test_a_snapshot_that_was_printed_for_another_host_outlasts_restarts(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    """The manager too, since it remembers which keys a host has had."""
    (a, b), image = machines, make_reading_image(shared_cluster, f"{vm}-image", tmp_path)
    boot(machines, domain_xml(device_xml(shared_cluster, image)), tmp_path)
    a.migrate(b)
    b.wait_for_work()
    shared_cluster.kill("manager0", "host1")
    shared_cluster.start("manager0", "host1")
    shared_cluster.wait_for_health("ok")
    b.wait_for_work()
    for machine in machines:
        machine.virsh("destroy", "vm", status=None)
        (machine.root / "var/log/serial").unlink()


def test_a_backing_disk_gives_no_error_after_a_restart(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, image = machines[0], make_reading_image(shared_cluster, f"{vm}-base", tmp_path)
    run("qemu-img", "create", "-f", "qcow2", tmp_path / "top", "4M")
    xml = domain_xml(
        f"<disk type='file'><driver type='qcow2'/><source file='{tmp_path}/top'/>"
        f"<backingStore type='network'><format type='raw'/>{SOURCE.format(image)}<backingStore/>"
        "</backingStore><target dev='vda' bus='virtio'/></disk>")
    assert f"I/O errors on vda, which reads {image}" in refused_boot(a, xml, tmp_path)

    boot(machines, xml.replace("<driver ", f"<driver {POLICIES} "), tmp_path)
    a.virsh("suspend", "vm")
    shared_cluster.restart_host()
    a.virsh("resume", "vm")
    a.wait_for_work()
    a.virsh("destroy", "vm")
    (a.root / "var/log/serial").unlink()


@pytest.mark.parametrize("policies,boots", [
    ("error_policy='report'", True),
    ("error_policy='stop'", True),
    ("error_policy='enospace'", False),
    ("error_policy='stop' rerror_policy='ignore'", False),
    ("rerror_policy='stop'", False),
])
def test_a_drive_needs_a_policy_for_both_reads_and_writes(
    machines: Machines, vm: str, tmp_path: Path, policies: str, boots: bool
) -> None:
    xml = domain_xml(plain_device(vm, "vda").replace(POLICIES, policies))
    if boots:
        boot(machines, xml, tmp_path)
    else:
        assert "I/O errors on vda" in refused_boot(machines[0], xml, tmp_path)


def test_a_printed_snapshot_needs_one_too_whatever_is_allowed(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    for name in (shared_cluster.attach(f"{vm}@new"), vm):
        machines[0].millpond("libvirt", "allow-resume", "vm")
        xml = domain_xml(plain_device(name, "vda").replace(POLICIES, ""))
        assert "I/O errors on vda" in refused_boot(machines[0], xml, tmp_path)


@pytest.mark.parametrize("risk", ["UEFI variables", "I/O errors"])
def test_a_vm_that_a_restart_would_harm_is_named_and_neither_moved_nor_restored(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path, risk: str
) -> None:
    a, b = machines
    assert a.millpond("libvirt", "check") == ""
    xml = domain_xml(plain_device(vm, "vda").replace(POLICIES, ""))
    if risk == "UEFI variables":
        shared_cluster.create(name := f"{vm}-variables", "128K")
        xml = domain_xml(device_xml(shared_cluster, vm), flash(SOURCE.format(name)))
    with a.replaced_hook(LENIENT_HOOK):
        boot(machines, xml, tmp_path)
    assert risk in a.migrate(b, status=1)
    assert risk in a.millpond("libvirt", "check", status=1).partition("vm: ")[2]
    a.wait_for_stamp(serial=1)
    a.virsh("save", "vm", save := tmp_path / "save")
    refusal = a.virsh("restore", save, status=1)
    assert risk in refusal and "allow-resume vm" in refusal
    if risk == "I/O errors":
        mended = a.virsh("save-image-dumpxml", save).replace("<driver ", f"<driver {POLICIES} ")
        (tmp_path / "mended.xml").write_text(mended)
        a.virsh("restore", save, "--xml", tmp_path / "mended.xml")
        a.wait_for_work()


def test_a_vm_that_is_copied_in_gets_no_error_at_a_restart(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, device = machines[0], tmp_path / "new.xml"
    shared_cluster.create(new := f"{vm}-moved", "4M")
    shared_cluster.cli("disk", "export", f"{vm}@new", tmp_path / "old.raw")
    old = (f"<disk type='file'><driver type='raw' {{}}/><source file='{tmp_path}/old.raw'/>"
           "<target dev='vda' bus='virtio'/></disk>")
    words = ["disk", "attach", new, "--host", "host0", "--libvirt", "--vm", "vm"]
    boot(machines, domain_xml(old.format("")), tmp_path, stamp=False)
    if not qemu_waits_for_hosts():
        assert "vda of vm has no error policies" in a.millpond(*words, status=3)
        plug = ["libvirt", "plug", "vm", new, SOCKET]
        assert "vda of vm has no error policies" in a.millpond(*plug, status=1)
        a.millpond(*plug, "--new-drive")
        a.millpond(*words, "--new-drive")
        boot(machines, domain_xml(old.format(POLICIES)), tmp_path, stamp=False)
    device.write_text(a.millpond(*words).replace(shared_cluster.socket("host0"), SOCKET))
    a.virsh("blockcopy", "vm", "vda", "--xml", device, "--reuse-external", "--transient-job",
            "--wait", "--pivot")
    shared_cluster.restart_host()
    a.wait_for_work()
    a.virsh("destroy", "vm")
    (a.root / "var/log/serial").unlink()


@pytest.mark.parametrize("is_edited_first", [False, True])
def test_a_save_that_the_service_missed_lends_no_older_one_its_stamp(
    machines: Machines, vm: str, tmp_path: Path, is_edited_first: bool
) -> None:
    a, old, later, xml = machines[0], tmp_path / "old", tmp_path / "later", tmp_path / "later.xml"
    a.virsh("save", "vm", old)
    a.virsh("restore", old)
    a.wait_for_work()
    if is_edited_first:
        xml.write_text(a.virsh("dumpxml", "vm", "--migratable"))
        a.virsh("save-image-define", old, xml)
        a.wait_for_work()
    a.service.send_signal(signal.SIGSTOP)
    try:
        a.virsh("save", "vm", later)
    finally:
        a.service.send_signal(signal.SIGCONT)
    if not is_edited_first:
        xml.write_text(a.virsh("save-image-dumpxml", later))
        a.virsh("save-image-define", old, xml)
    assert "edited or copied" in a.virsh("restore", old, "--paused", status=1)
    a.virsh("restore", shutil.copy2(later, tmp_path / "copy with its times"))
    a.wait_for_work()


def test_nor_does_the_save_of_a_vm_that_has_only_snapshots(
    machines: Machines, next_medium: Path, tmp_path: Path
) -> None:
    (a, b), old, later, xml = machines, tmp_path / "old", tmp_path / "later", tmp_path / "later.xml"
    start_with_the_medium_alone(a, tmp_path)
    a.virsh("save", "vm", old)
    a.virsh("restore", old)
    a.virsh("update-device", "vm", next_medium, "--live", "--force")
    wait_until(lambda: a.virsh("dumpxml", "vm").count("@two") == 2, "the new stamp")
    a.virsh("save", "vm", later)
    xml.write_text(a.virsh("save-image-dumpxml", later))
    a.virsh("save-image-define", edited := shutil.copy(old, tmp_path / "edited"), xml)
    assert "allow-resume vm" in a.virsh("restore", edited, status=1)
    assert "only the machine that saved it" in b.virsh("restore", later, status=1)
    for save in (old, later):
        a.virsh("restore", save)
        a.virsh("destroy", "vm")


@pytest.mark.parametrize("change", ["eject", "change and stop the host"])
def test_no_stale_xml_migrates_a_vm_whose_service_is_behind(
    shared_cluster: Cluster, machines: Machines, next_medium: Path, tmp_path: Path, change: str
) -> None:
    (a, b), file = machines, tmp_path / "dumped.xml"
    if change != "eject":
        start_with_the_medium_alone(a, tmp_path)
    file.write_text(a.virsh("dumpxml", "vm", "--migratable"))
    with a.frozen_service():
        if change == "eject":
            a.virsh("change-media", "vm", "hdc", "--eject", "--force", "--live")
        else:
            a.virsh("update-device", "vm", next_medium, "--live", "--force")
            shared_cluster.kill("host0")
        try:
            refusal = a.migrate(b, f"--xml={file}", status=1)
        finally:
            if change != "eject":
                shared_cluster.start("host0")
                shared_cluster.wait_for_member("host0", up=True)
    assert "does not show that it still has" in refusal and "allow-resume vm" in refusal


def test_a_vm_migrates_with_a_medium_that_it_has_not_read_since_a_restart(
    shared_cluster: Cluster, machines: Machines, next_medium: Path
) -> None:
    a, b = machines
    shared_cluster.restart_host()
    a.wait_for_work()
    a.migrate(b)
    b.wait_for_work()


def test_a_vm_that_has_only_a_medium_boots_after_an_offline_migration(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    (a, b), file = machines, tmp_path / "medium.xml"
    file.write_text(domain_xml(medium_device(export_of(shared_cluster, f"{vm}@new"))))
    a.virsh("destroy", "vm")
    a.virsh("define", file)
    a.virsh("migrate", "--offline", "--persistent", "vm", b.uri)
    b.virsh("start", "vm")
    assert b.virsh("domstate", "--reason", "vm") == "running (booted)"


def test_nobody_is_told_to_give_a_floppy_drive_error_policies(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    """QEMU does not start with them."""
    a, disk = machines[0], device_xml(shared_cluster, vm)
    floppy = "<disk type='network' device='floppy'>{}<target dev='fda'/></disk>"
    xml = domain_xml(disk + floppy.format(SOURCE.format(f"{vm}-idle")))
    assert "use a file instead" in refused_boot(a, xml, tmp_path)
    boot(machines, domain_xml(disk + floppy.format("").replace("network", "file")), tmp_path)
    a.millpond("libvirt", "plug", "vm", f"{vm}-idle", SOCKET)
