"""VMs under the real libvirt, with the package's hook and service, on two machines. Their hosts
open no disk by its name alone."""

import contextlib
import os
import signal
import subprocess
import uuid
from pathlib import Path
from typing import Iterator

import pytest

from cluster import MILLPOND, PATIENCE, Cluster, run, wait_until
from conftest import SMALL
from libvirt_machine import (
    POLICIES, SOCKET, Machine, create_guest, device_xml, domain_xml, export_of, made_to_pause,
)
from recovery import back_up, go_back_to

Machines = tuple[Machine, Machine]
# The end of the guest's loop, and what makes it idle.
HALT_AND_REPEAT, HALT_FOR_EVER = b"\xf4\xeb", b"\xf4\xeb\xfd"
SOURCE = f"<source protocol='nbd' name='{{}}'><host transport='unix' socket='{SOCKET}'/></source>"
DRIVER = f"<driver {POLICIES}/>"
LENIENT_HOOK = """
[ "$2" != start ] || sed "s|</source>|<reconnect delay='1'/>&|" | millpond libvirt hook start
"""


def plain_device(name: str, target: str) -> str:
    ending = f"<target dev='{target}' bus='virtio'/>" + ("<readonly/>" if "@" in name else "")
    return f"<disk type='network'>{DRIVER}{SOURCE.format(name)}{ending}</disk>"


def medium_device(name: str) -> str:
    source = SOURCE.format(name)
    return f"<disk type='network' device='cdrom'>{DRIVER}{source}<target dev='hdc'/></disk>"


def flash(source: str) -> str:
    loader = "<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader>"
    return f"{loader}<nvram type='network'>{source}</nvram>"


@contextlib.contextmanager
def site(
    folder: Path, program: str = MILLPOND, **flags: object
) -> Iterator[tuple[Cluster, Machines]]:
    if os.geteuid() != 0:
        pytest.skip("a libvirt with hooks needs root")
    cluster = Cluster(folder / "pond", lifetime=10 * PATIENCE)
    cluster.program = program
    try:
        cluster.up(**SMALL, **flags)
        a, b = (Machine(cluster, host, folder / host) for host in ("host0", "host1"))
        with a.running(), b.running():
            yield cluster, (a, b)
    finally:
        cluster.destroy()


@pytest.fixture(scope="module")
def shared_site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Cluster, Machines]]:
    with site(tmp_path_factory.mktemp("site")) as made:
        yield made


@pytest.fixture
def shared_cluster(shared_site: tuple[Cluster, Machines]) -> Cluster:
    return shared_site[0]


@pytest.fixture
def machines(shared_site: tuple[Cluster, Machines]) -> Machines:
    return shared_site[1]


def boot(machines: Machines, xml: str, folder: Path, stamp: bool = True) -> None:
    """Defines the VM on both machines, in vm.xml, and starts it afresh on the first."""
    machines[0].virsh("destroy", "vm", status=None)
    (folder / "vm.xml").write_text(xml)
    for machine in machines:
        machine.virsh("define", "--validate", folder / "vm.xml")
    machines[0].virsh("start", "vm")
    machines[0].wait_for_work(stamp)


# Such a VM pauses under any libvirt, as one does that was defined before an upgrade to Debian 13.
with_a_vm_that_pauses = pytest.mark.parametrize("vm", [made_to_pause], indirect=True)


@pytest.fixture
def vm(
    shared_cluster: Cluster, machines: Machines, tmp_path: Path, request: pytest.FixtureRequest
) -> Iterator[str]:
    """Defined on both machines, and running on the first. Gives the name of its disk."""
    cluster, disk = shared_cluster, f"vm-{uuid.uuid4().hex[:8]}"
    create_guest(cluster, disk, tmp_path)
    cluster.cli("snapshot", "create", f"{disk}@new")
    cluster.cli("clone", f"{disk}@new", f"{disk}-idle")
    disks = device_xml(cluster, disk, f"{disk}-idle", f"{disk}@new")
    boot(machines, domain_xml(getattr(request, "param", str)(disks)), tmp_path)
    yield disk

    for machine in machines:
        machine.virsh("destroy", "vm", status=None)
        machine.virsh("managedsave-remove", "vm", status=None)
    counted = sum(len(machine.console()) for machine in machines)
    for machine in machines:
        (machine.root / "var/log/serial").unlink(missing_ok=True)
    cluster.cli("disk", "export", disk, tmp_path / "disk")
    assert int.from_bytes((tmp_path / "disk").read_bytes()[512:516], "little") >= counted


def test_a_restart_of_the_host_is_a_pause(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a = machines[0]
    for number in (signal.SIGTERM, signal.SIGKILL):
        shared_cluster.kill("host0", number=number)
        shared_cluster.start("host0")
        a.wait_for_work()

    # A VM that is idle learns of the restart only at its next request.
    a.virsh("suspend", "vm")
    shared_cluster.kill("host0")
    shared_cluster.start("host0")
    assert a.virsh("domstate", "--reason", "vm") == "paused (user)"
    a.virsh("resume", "vm")
    a.wait_for_work()


def test_an_idle_vm_migrates_after_its_hosts_restart(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a, b = machines
    a.virsh("destroy", "vm")
    shared_cluster.cli("disk", "detach", vm, f"{vm}-idle", "--force")
    code = shared_cluster.read(export_of(shared_cluster, vm))[:512]
    assert code.count(HALT_AND_REPEAT) == 1
    turn = code.index(HALT_AND_REPEAT)
    idle = code[:turn] + HALT_FOR_EVER + code[turn + 3 :]
    shared_cluster.write(export_of(shared_cluster, vm), 0, idle)
    (a.root / "var/log/serial").unlink()
    a.virsh("start", "vm")
    wait_until(a.console, "the guest's one write")
    a.wait_for_stamp()

    shared_cluster.kill("host0")
    shared_cluster.start("host0")
    shared_cluster.wait_for_health("ok")
    a.migrate(b)
    assert b.virsh("domstate", "vm") == "running"


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_a_vm_migrates_away_from_a_host_that_is_down(
    shared_cluster: Cluster, machines: Machines, vm: str, number: int
) -> None:
    """A host that is stopped removes its socket, to which the XML names a link."""
    a, b = machines
    shared_cluster.kill("host0", number=number)
    try:
        a.wait_for_state("paused (I/O error)")
        a.migrate(b)
        b.wait_for_work()
    finally:
        shared_cluster.start("host0")


def test_migration_there_and_back(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a, b = machines
    for source, destination in ((a, b), (b, a), (a, b)):
        source.migrate(destination)
        destination.wait_for_work()
        assert shared_cluster.owner(vm) == destination.host
    assert "host1" in a.virsh("start", "vm", status=1)

    # The first machine is serviced.
    shared_cluster.kill("host0", number=signal.SIGTERM)
    b.wait_for_work()
    shared_cluster.start("host0")

    # The second fails, and the VM is started where it came from.
    shared_cluster.kill("host1")
    b.kill_qemu()
    a.virsh("start", "vm")
    a.wait_for_work()
    shared_cluster.start("host1")


def test_a_migration_that_copies_storage_leaves_the_disks_alone(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    shared_cluster.cli("snapshot", "create", f"{vm}-idle@start")

    def size_of_changes(name: str) -> int:
        snapshot = f"{vm}-idle@{name}"
        shared_cluster.cli("snapshot", "create", snapshot)
        shared_cluster.cli("disk", "export-diff", snapshot, tmp_path / name, "--from", "start")
        return (tmp_path / name).stat().st_size

    unchanged = size_of_changes("early")
    a.migrate(b, "--copy-storage-all", status=1)
    a.wait_for_work()
    assert size_of_changes("later") == unchanged
    assert shared_cluster.owner(vm) == shared_cluster.owner(f"{vm}-idle") == "host0"
    a.migrate(b)
    b.wait_for_work()


def test_a_vm_is_copied_to_another_disk_once_that_is_allowed(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    shared_cluster.create(f"{vm}-copy", "4M")
    moved = a.virsh("dumpxml", "vm", "--migratable").replace(f"{vm}-idle", f"{vm}-copy")
    (tmp_path / "moved.xml").write_text(moved)
    flags = ["--copy-storage-all", "--migrate-disks=vdb", f"--xml={tmp_path}/moved.xml"]
    assert "allow-resume vm" in a.migrate(b, *flags, status=1)
    b.millpond("libvirt", "allow-resume", "vm")
    a.migrate(b, *flags)
    b.wait_for_work()
    for name in ("idle", "copy"):
        shared_cluster.cli("disk", "export", f"{vm}-{name}", tmp_path / name)
    assert (tmp_path / "copy").read_bytes() == (tmp_path / "idle").read_bytes()


def test_a_guest_writes_during_post_copy(machines: Machines, vm: str, tmp_path: Path) -> None:
    a, b = machines
    slowly = ["--bandwidth", "1", "--postcopy-bandwidth", "1"]
    # Memory that is no zeros, so that the rest takes a minute to follow.
    (tmp_path / "filling").write_bytes(os.urandom(64 << 20))
    loader = f"loader,file={tmp_path}/filling,addr=0x1000000,force-raw=on"
    extra = "<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>"
    extra += f"<arg value='-device'/><arg value='{loader}'/></commandline></domain>"
    xml = (tmp_path / "vm.xml").read_text().replace(">16<", ">96<").replace("</domain>", extra)
    boot(machines, xml, tmp_path)
    words = a.migration(b, "--postcopy", *slowly)
    with subprocess.Popen(["virsh", *words], env=a.env) as migration:
        # QEMU refuses the switch until it is copying, however long the destination takes to start.
        wait_until(lambda: "Memory processed" in a.virsh("domjobinfo", "vm", status=None), "a copy")
        a.virsh("migrate-postcopy", "vm")
        b.wait_for_work(stamp=False)
        state = a.virsh("domstate", "--reason", "vm")
        a.virsh("migrate-setspeed", "vm", "1000", "--postcopy")
    assert state == "paused (post-copy)"
    assert (b.root / "qemu/vm.pid.no-copy").read_text() == str(b.pid())
    assert migration.returncode == 0
    b.wait_for_work()


def test_a_suspended_vm_takes_its_disks_along(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a, b = machines
    a.virsh("suspend", "vm")
    a.migrate(b)
    b.wait_for_stamp()
    wait_until(lambda: shared_cluster.owner(vm) == "host1", "the disk's move")
    b.virsh("resume", "vm")
    b.wait_for_work()


@pytest.mark.parametrize("restarted", [[], ["host1"]])
@with_a_vm_that_pauses
def test_a_migration_is_confirmed_through_restarts(
    shared_cluster: Cluster, machines: Machines, vm: str, restarted: list[str]
) -> None:
    a, b = machines
    with b.frozen_service():
        a.migrate(b)
        b.wait_for_state("paused (I/O error)")
        assert shared_cluster.owner(vm) == "host0"
        shared_cluster.kill(*restarted)
    shared_cluster.start(*restarted)
    b.wait_for_work()


def test_no_vm_migrates_to_a_machine_without_the_service(machines: Machines, vm: str) -> None:
    a, b = machines
    b.stop_service()
    try:
        assert "millpond-libvirt is not running" in a.migrate(b, status=1)
    finally:
        b.start_service()
    a.wait_for_work()


def test_a_vm_that_has_lost_a_disk_does_not_get_it_back_by_migrating(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a, b = machines
    shared_cluster.cli("disk", "reset", f"{vm}-idle", "--force")
    assert f"disk {vm}-idle has been written, reset" in a.migrate(b, status=1)
    a.wait_for_work()


@pytest.mark.parametrize("place", ["firmware", "backing", "header", "read-only"])
def test_every_kind_of_disk_follows_its_vm(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path, place: str
) -> None:
    a, b = machines
    firmware, disk, overlay = "", "", tmp_path / "overlay"
    if place == "firmware":
        shared_cluster.create(f"{vm}-variables", "128K")
        firmware = flash(SOURCE.format(f"{vm}-variables"))
    elif place == "read-only":
        disk = f"<disk type='network'>{DRIVER}{SOURCE.format(f'{vm}-idle')}<readonly/>"
    else:
        base = f"nbd+unix:///{vm}@new?socket={SOCKET}"
        run("qemu-img", "create", "-f", "qcow2", "-u", "-b", base, "-F", "raw", overlay, "4M")
        disk = f"<disk type='file'><driver type='qcow2' {POLICIES}/>"
        disk += f"<source file='{overlay}'/><readonly/>"
    if place == "backing":
        disk += f"<backingStore type='network'><format type='raw'/>{SOURCE.format(f'{vm}-idle')}"
        disk += "<backingStore/></backingStore>"
    disk += "<target dev='vdb' bus='virtio'/></disk>" if disk else ""
    a.virsh("destroy", "vm")
    xml = domain_xml(device_xml(shared_cluster, vm) + disk, firmware)
    if firmware:
        (tmp_path / "new.xml").write_text(xml)
        assert "would lose UEFI variables" in a.virsh("create", tmp_path / "new.xml", status=1)

    def accept_the_risk() -> None:
        """For one that 0.8.0 has booted."""
        if firmware:
            b.millpond("libvirt", "allow-resume", "vm")

    with a.replaced_hook(LENIENT_HOOK) if firmware else contextlib.nullcontext():
        boot(machines, xml, tmp_path)
    accept_the_risk()
    a.migrate(b)
    b.wait_for_work()
    # QEMU writes all the firmware's variables as it resumes, before libvirt ends the migration.
    assert "Could not update" not in (b.root / "var/log/libvirt/qemu/vm.log").read_text()
    b.virsh("managedsave", "vm")
    accept_the_risk()
    b.virsh("start", "vm")
    b.wait_for_work()


def test_a_vm_opens_a_disk_only_once_it_is_attached_to_it(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    other, device = f"{vm}-other", tmp_path / "device.xml"
    shared_cluster.create(other, "4M")
    shared_cluster.cli("snapshot", "create", f"{other}@s")
    for name in (f"{other}@s", other):
        device.write_text(plain_device(name, "vdx"))
        assert "Denied by server" in a.virsh("attach-device", "vm", device, status=1)
    words = ["disk", "attach", "--host", "host0", "--libvirt", "--vm"]
    assert "runs no VM absent" in a.millpond(*words, "absent", other, status=1)
    for name, target in ((other, "vdx"), (f"{other}@s", "vdy")):
        printed = a.millpond(*words, "vm", name).replace(shared_cluster.socket("host0"), SOCKET)
        stranger = ["qemu-io", "-r", "-f", "raw", "-c", "quit", shared_cluster.bare_uri(name)]
        assert "has no attachment" in run(*stranger, status=1).stderr
        device.write_text(printed.replace("vda", target))
        a.virsh("attach-device", "vm", device)
    a.migrate(b)
    b.wait_for_work()
    wait_until(lambda: shared_cluster.owner(other) == "host1", "the plugged disk's move")


def test_a_vm_cannot_open_its_neighbours_disk(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a = machines[0]

    def write_neighbour(disks: str) -> Path:
        xml = domain_xml(disks).replace(">vm<", ">neighbour<").replace("0001<", "0002<")
        (tmp_path / "neighbour.xml").write_text(xml.replace("log/serial", "log/neighbour"))
        return tmp_path / "neighbour.xml"

    device = plain_device(vm, "vdx")
    assert f"disk {vm} is in use" in a.virsh("create", write_neighbour(device), status=1)
    a.virsh("create", write_neighbour(""))
    try:
        (tmp_path / "device.xml").write_text(device)
        refusal = a.virsh("attach-device", "neighbour", tmp_path / "device.xml", status=1)
        assert "Denied by server" in refusal
        assert "millpond:" not in a.virsh("dumpxml", "neighbour")
    finally:
        a.virsh("destroy", "neighbour")
    a.wait_for_work()


def test_a_disk_that_was_never_plugged_is_not_for_the_next_run(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, other = machines[0], f"{vm}-other"
    shared_cluster.create(other, "4M")
    a.millpond("disk", "attach", "--host", "host0", "--libvirt", "--vm", "vm", other)
    a.virsh("destroy", "vm")
    a.virsh("start", "vm")
    (tmp_path / "device.xml").write_text(plain_device(other, "vdx"))
    assert "Denied by server" in a.virsh("attach-device", "vm", tmp_path / "device.xml", status=1)


def test_a_vm_may_have_a_name_that_libvirt_escapes(machines: Machines, vm: str) -> None:
    a, name = machines[0], "Ann's <\"R&D\">"
    a.virsh("destroy", "vm")
    a.virsh("domrename", "vm", name)
    try:
        a.virsh("start", name)
        a.wait_for_work(stamp=False)
    finally:
        a.virsh("destroy", name, status=None)
        a.virsh("domrename", name, "vm")


def test_any_user_can_read_the_pid_file(machines: Machines, vm: str) -> None:
    """The package's host is not root."""
    assert (machines[0].root / "qemu/vm.pid").stat().st_mode & 0o004


def test_a_start_waits_for_a_host_that_restarts(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a = machines[0]
    a.virsh("destroy", "vm")
    shared_cluster.kill("host0")
    with subprocess.Popen(["virsh", "start", "vm"], env=a.env) as start:
        hooks = ["pgrep", "--parent", a.daemon.pid, "--full", "libvirt hook start"]
        wait_until(lambda: run(*hooks, status=None).stdout, "the hook")
        shared_cluster.start("host0")
    assert start.returncode == 0
    a.wait_for_work()


def test_a_start_after_a_crash_and_a_second_start(
    machines: Machines, vm: str
) -> None:
    a, b = machines
    assert "host0" in b.virsh("start", "vm", status=1)
    a.wait_for_work()
    for crashing, next_one in ((a, a), (a, b), (b, a)):
        crashing.kill_qemu()
        next_one.virsh("start", "vm")
        next_one.wait_for_work()


@pytest.mark.parametrize("stamped", [False, True])
def test_an_offline_migration_lets_no_second_start_in(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path, stamped: bool
) -> None:
    a, b = machines
    a.virsh("migrate", "--offline", "--persistent", "vm", b.uri)
    if stamped:
        (tmp_path / "live.xml").write_text(a.virsh("dumpxml", "vm"))
        b.virsh("define", tmp_path / "live.xml")
    assert "in use on host0" in b.virsh("start", "vm", status=1)
    a.wait_for_work()
    assert shared_cluster.owner(vm) == "host0"
    a.migrate(b)
    b.wait_for_work()


def test_an_old_stamp_in_the_xml_does_not_hinder_a_boot(
    machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    boot(machines, a.virsh("dumpxml", "vm"), tmp_path)
    a.virsh("destroy", "vm")
    a.virsh("migrate", "--offline", "--persistent", "vm", b.uri)
    b.virsh("start", "vm")
    b.wait_for_work()


def copy_memory(machine: Machine, image: Path) -> None:
    unsaved = [f"--diskspec=vd{letter},snapshot=no" for letter in "abc"]
    machine.virsh("snapshot-create-as", "vm", "--no-metadata", f"--memspec={image}", *unsaved)


def expect_image_refused(machine: Machine, image: Path) -> None:
    assert "it is a memory image" in machine.virsh("restore", image, "--paused", status=1)


def test_a_memory_image_of_a_vm_that_ran_on_is_not_restored(
    machines: Machines, vm: str, tmp_path: Path
) -> None:
    a = machines[0]
    copy_memory(a, tmp_path / "memory")
    a.wait_for_work()
    a.virsh("destroy", "vm")
    expect_image_refused(a, tmp_path / "memory")


def test_a_memory_image_is_told_from_a_later_save_of_its_vm(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    copy_memory(a, tmp_path / "memory")
    a.wait_for_work()
    a.virsh("save", "vm", tmp_path / "save")
    for machine in machines:
        expect_image_refused(machine, tmp_path / "memory")
    for disk in (vm, f"{vm}-idle"):
        shared_cluster.cli("snapshot", "create", f"{disk}@saved")
        shared_cluster.cli("disk", "rollback", f"{disk}@saved")
    expect_image_refused(b, tmp_path / "memory")
    b.virsh("restore", tmp_path / "save")
    b.wait_for_work()


def test_a_memory_image_is_not_restored_after_a_stop_that_no_hook_saw(
    machines: Machines, vm: str, tmp_path: Path
) -> None:
    """As when the machine loses its power."""
    a, b = machines
    with a.frozen_service(), a.replaced_hook(""):
        copy_memory(a, tmp_path / "memory")
        a.wait_for_work()
        a.kill_qemu()
    expect_image_refused(b, tmp_path / "memory")


ENDS = ["destroyed", "saved with no service", "saved while it hangs", "saved after its return"]


@pytest.mark.parametrize("end", ENDS)
def test_a_memory_image_that_the_service_missed_is_not_restored(
    machines: Machines, vm: str, tmp_path: Path, end: str
) -> None:
    a = machines[0]
    with a.frozen_service():
        copy_memory(a, tmp_path / "memory")
        a.wait_for_work()
        if end == "saved after its return":
            a.service.send_signal(signal.SIGCONT)
            a.wait_for_stamp(serial=1)
        elif end == "saved with no service":
            a.stop_service()
        a.virsh(*(["destroy", "vm"] if end == "destroyed" else ["save", "vm", tmp_path / "save"]))
        if end == "saved while it hangs":
            a.service.send_signal(signal.SIGCONT)
            expect_image_refused(a, tmp_path / "memory")
    expect_image_refused(a, tmp_path / "memory")
    if end == "saved after its return":
        a.virsh("restore", tmp_path / "save")
        a.wait_for_work()


def test_an_offline_migration_during_a_restore_lets_no_save_in(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    """A later hook plays the migration. The save is of the VM that runs, so its stamp fits."""
    a, b = machines
    copy_memory(a, tmp_path / "memory")
    rival = b.hook.with_name("rival")
    rival.write_text('#!/bin/sh\n[ "$2" != restore ] || millpond libvirt hook migrate\n')
    rival.chmod(0o755)
    try:
        assert "in use on host0" in b.virsh("restore", tmp_path / "memory", status=1)
    finally:
        rival.unlink()
    a.wait_for_work()
    assert shared_cluster.owner(vm) == "host0"


def test_an_offline_migration_lets_no_old_save_in(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    a.virsh("save", "vm", tmp_path / "old")
    a.virsh("restore", tmp_path / "old")
    a.wait_for_work()
    a.virsh("migrate", "--offline", "--persistent", "vm", b.uri)
    assert "in use on host0" in b.virsh("restore", tmp_path / "old", status=1)
    a.wait_for_work()

    # Moving the VM by a save is no second start.
    a.virsh("save", "vm", tmp_path / "new")
    b.virsh("restore", tmp_path / "new")
    b.wait_for_work()
    assert shared_cluster.owner(vm) == "host1"


def change_disk(cluster: Cluster, disk: str, change: str) -> None:
    if change == "write":
        cluster.write(export_of(cluster, disk), 0, b"x" * 4096)
    elif change == "rollback":
        cluster.cli("disk", "rollback", f"{disk}@early")
    elif change == "reset":
        cluster.cli("disk", "reset", disk)
    else:
        cluster.cli("disk", "rm", disk)
        cluster.create(disk, "4M")


@pytest.mark.parametrize("change", ["write", "rollback", "reset", "replacement"])
def test_a_managed_save_is_not_resumed_after_any_change(
    shared_cluster: Cluster, machines: Machines, vm: str, change: str
) -> None:
    a = machines[0]
    if change == "rollback":
        shared_cluster.cli("snapshot", "create", f"{vm}-idle@early")
    a.virsh("managedsave", "vm")
    a.virsh("start", "vm")
    a.wait_for_work()

    # A save needs no manager.
    managers = list(shared_cluster.processes("manager"))
    shared_cluster.freeze(*managers)
    try:
        a.virsh("managedsave", "vm")
    finally:
        shared_cluster.thaw(*managers)
    change_disk(shared_cluster, f"{vm}-idle", change)
    for _ in range(2):
        refusal = a.virsh("start", "vm", status=1)
        assert f"disk {vm}-idle has been written, reset" in refusal and "--force-boot" in refusal
    a.virsh("start", "vm", "--force-boot")
    a.wait_for_work()


def test_no_vm_goes_on_with_another_snapshot_of_the_same_name(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    snapshot = f"{vm}-idle@s"
    shared_cluster.cli("snapshot", "create", snapshot)
    a.virsh("destroy", "vm")
    disks = device_xml(shared_cluster, vm) + plain_device(snapshot, "vdb")
    boot(machines, domain_xml(disks), tmp_path)
    assert "in use on host0 by qemu" in shared_cluster.refused("snapshot", "rm", snapshot)
    shared_cluster.cli("snapshot", "rm", snapshot, "--force")
    change_disk(shared_cluster, f"{vm}-idle", "write")
    shared_cluster.cli("snapshot", "create", snapshot)
    assert f"snapshot {snapshot} has been replaced" in a.migrate(b, status=1)
    a.virsh("managedsave", "vm")
    assert f"snapshot {snapshot} has been replaced" in a.virsh("start", "vm", status=1)


def test_a_managed_save_outlasts_a_start_with_no_host(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a = machines[0]
    a.virsh("managedsave", "vm")
    shared_cluster.kill("host0")
    assert "is not available on the host host0" in a.virsh("start", "vm", status=1)
    shared_cluster.start("host0")
    a.virsh("start", "vm")
    assert a.virsh("domstate", "--reason", "vm") == "running (restored)"
    a.wait_for_work()


@pytest.mark.parametrize("change", ["write", "rollback", "reset"])
def test_a_plain_save_is_not_restored_on_other_contents(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path, change: str
) -> None:
    a = machines[0]
    shared_cluster.cli("snapshot", "create", f"{vm}-idle@early")
    a.virsh("save", "vm", tmp_path / "save")
    change_disk(shared_cluster, f"{vm}-idle", change)
    for machine in machines:
        assert f"disk {vm}-idle has been" in machine.virsh("restore", tmp_path / "save", status=1)

    # The override is for one restore.
    a.millpond("libvirt", "allow-resume", "vm")
    a.virsh("restore", tmp_path / "save")
    a.wait_for_work()
    a.virsh("destroy", "vm")
    assert "allow-resume vm" in a.virsh("restore", tmp_path / "save", status=1)


def test_a_save_is_restored_twice_only_with_the_snapshot_that_was_taken_of_it(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    a.virsh("save", "vm", tmp_path / "save")
    shared_cluster.cli("snapshot", "create", f"{vm}@saved")
    a.virsh("restore", tmp_path / "save")
    a.wait_for_work()
    a.virsh("destroy", "vm")
    assert f"disk {vm} has been written" in a.virsh("restore", tmp_path / "save", status=1)

    shared_cluster.cli("disk", "rollback", f"{vm}@saved")
    (a.root / "var/log/serial").unlink()
    b.virsh("restore", tmp_path / "save")
    b.wait_for_work()


def test_a_save_with_no_stamp_is_restored_only_if_that_is_allowed(
    machines: Machines, vm: str
) -> None:
    a = machines[0]
    a.virsh("destroy", "vm")
    with a.frozen_service():
        a.virsh("start", "vm")
        assert "has no stamp" in a.migrate(machines[1], status=1)
        a.virsh("managedsave", "vm")
    assert "has no stamp" in a.virsh("start", "vm", status=1)
    a.millpond("libvirt", "allow-resume", "vm")
    a.virsh("start", "vm")
    assert a.virsh("domstate", "--reason", "vm") == "running (restored)"
    a.wait_for_work()


def test_a_managed_save_is_not_resumed_after_a_restore_of_the_metadata(tmp_path: Path) -> None:
    with site(tmp_path) as (cluster, machines):
        a = machines[0]
        create_guest(cluster, "vm", tmp_path)
        boot(machines, domain_xml(device_xml(cluster, "vm")), tmp_path)
        back_up(cluster, tmp_path / "backup")
        a.wait_for_work()
        a.virsh("managedsave", "vm")
        go_back_to(cluster, tmp_path / "backup")
        for host in ("host0", "host1"):
            cluster.wait_for_member(host, up=True)
        assert "disk vm has been written, reset" in a.virsh("start", "vm", status=1)


@with_a_vm_that_pauses
def test_a_vm_is_resumed_that_libvirt_wrongly_says_a_user_paused(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    """libvirt says so if a request fails while a migration ends. That is a race, so here the
    reason is changed in the state that libvirt keeps."""
    a = machines[0]
    shared_cluster.kill("host0")
    a.wait_for_state("paused (I/O error)")
    a.stop_libvirt()
    state = a.root / "run/libvirt/qemu/vm.xml"
    state.write_text(state.read_text().replace("reason='ioerror'", "reason='user'"))
    a.start_libvirt()
    assert a.virsh("domstate", "--reason", "vm") == "paused (user)"
    shared_cluster.start("host0")
    a.wait_for_work()


def test_a_vm_is_resumed_that_migrated_while_it_waited_for_its_host(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, b = machines
    # An idle disk would not have reconnected, and would fail the migration.
    a.virsh("destroy", "vm")
    boot(machines, domain_xml(made_to_pause(device_xml(shared_cluster, vm))), tmp_path)

    with a.frozen_service():
        shared_cluster.kill("host0")
        a.wait_for_state("paused (I/O error)")
        a.virsh("resume", "vm")  # QEMU begins to reconnect at its second failed request
        a.wait_for_state("paused (I/O error)")
        shared_cluster.start("host0")
        wait_until(lambda: shared_cluster.json("disk", "info", vm)["connected"], "QEMU's return")
        a.migrate(b)
    b.wait_for_work()


@pytest.mark.parametrize("iothread", [False, True])
@with_a_vm_that_pauses
def test_a_suspended_vm_is_not_resumed_although_a_request_fails(
    shared_cluster: Cluster,
    machines: Machines,
    vm: str,
    tmp_path: Path,
    iothread: bool,
) -> None:
    """With an I/O thread libvirt blames the request, and without one the user."""
    a = machines[0]
    if iothread:
        xml = (tmp_path / "vm.xml").read_text().replace("<os>", "<iothreads>1</iothreads><os>")
        boot(machines, xml.replace("<driver ", "<driver iothread='1' "), tmp_path)
    a.virsh("suspend", "vm")  # so that the host freezes between requests
    shared_cluster.freeze("host0")
    a.virsh("resume", "vm")
    sockets = ["ss", "--unix", "--no-header", "src", shared_cluster.socket("host0")]
    wait_until(
        lambda: any(line.split()[2] != "0" for line in run(*sockets).stdout.splitlines()),
        "a request that hangs",
    )
    with subprocess.Popen(["virsh", "suspend", "vm"], env=a.env):
        try:
            wait_until(lambda: "occupied" in a.virsh("domcontrol", "vm"), "the suspend")
        finally:
            shared_cluster.kill("host0")
    assert "unspecified error" in a.virsh("domblkerror", "vm")
    shared_cluster.start("host0")
    assert not a.is_resumed_within(3)
    a.virsh("resume", "vm")
    a.wait_for_work()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="known issue 42: libvirt ignores the suspend"
)
@with_a_vm_that_pauses
def test_a_suspend_during_a_pause_for_the_host_lasts(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a = machines[0]
    shared_cluster.kill("host0")
    a.wait_for_state("paused (I/O error)")
    a.virsh("suspend", "vm")
    shared_cluster.start("host0")
    if a.is_resumed_within(60):
        pytest.fail("the service resumed it")


def test_a_migration_that_fails_leaves_the_vm_working(
    machines: Machines, vm: str
) -> None:
    a, b = machines
    assert "refused" in a.virsh(*a.migration(b, address="127.0.0.2"), status=1)
    a.wait_for_work()
    a.migrate(b)
    b.wait_for_work()


@with_a_vm_that_pauses
def test_a_vm_that_was_replaced_while_paused_writes_no_more(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a, b = machines
    shared_cluster.kill("host0")
    a.wait_for_state("paused (I/O error)")
    b.virsh("start", "vm")
    b.wait_for_work()
    before, resumes = a.console(), a.resumes()
    shared_cluster.start("host0")
    wait_until(lambda: a.resumes() >= resumes + 5, "the old VM's attempts")
    b.wait_for_work()
    assert a.console() == before and shared_cluster.owner(vm) == "host1"


@pytest.mark.parametrize("settings", [None, "not TOML"])
def test_the_hook_leaves_other_vms_alone(tmp_path: Path, settings: str | None) -> None:
    if settings:
        (tmp_path / "millpond.toml").write_text(settings)
    words = [MILLPOND, "--config", tmp_path / "millpond.toml", "libvirt", "hook", "start"]
    ours = domain_xml(plain_device("a", "vda"))
    assert run(*words, input=ours.replace(SOCKET, "/another")).stdout == ""
    assert "millpond.toml" in run(*words, input=ours, status=1).stderr
    assert "not libvirt's XML" in run(*words, input="<domain>", status=1).stderr
