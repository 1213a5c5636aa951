"""Open bugs under libvirt. Each test ends with what should hold."""

import signal
import uuid
from pathlib import Path
from typing import Iterator

import pytest

import test_libvirt
from cluster import Cluster, run, wait_until
from libvirt_machine import Machine, create_guest, device_xml, domain_xml
from test_libvirt import LENIENT_HOOK, SOURCE, Machines, boot, flash, plain_device
from test_restore import OpenBug, require

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="a known issue")
shared_site = test_libvirt.shared_site
Site = tuple[Cluster, Machines]
# The guest's `inc %esi` and `mov $3, %ah`, and what makes it only read.
ONLY_READING = {b"\x66\x46": b"\x90\x90", b"\xb4\x03": b"\xb4\x02"}


@pytest.fixture
def disk(shared_site: Site, tmp_path: Path) -> Iterator[str]:
    """One that boots."""
    create_guest(shared_site[0], name := f"vm-{uuid.uuid4().hex[:8]}", tmp_path)
    yield name
    for machine in shared_site[1]:
        for vm in ("vm", "other"):
            machine.virsh("destroy", vm, status=None)
        (machine.root / "var/log/serial").unlink(missing_ok=True)


def refusal(machine: Machine, *words: object) -> str:
    result = run("virsh", *words, env=machine.env, status=None)
    return result.stderr if result.returncode else ""


def test_a_backing_disk_gives_no_error_after_a_restart(
    shared_site: Site, disk: str, tmp_path: Path
) -> None:
    cluster, (a, b) = shared_site
    code = (tmp_path / "guest").read_bytes()
    for old, new in ONLY_READING.items():
        assert code.count(old) == 1
        code = code.replace(old, new)
    cluster.write(disk, 0, code)
    cluster.cli("snapshot", "create", image := f"{disk}@s")
    run("qemu-img", "create", "-f", "qcow2", tmp_path / "top", "4M")
    boot((a, b), domain_xml(
        f"<disk type='file'><driver type='qcow2'/><source file='{tmp_path}/top'/>"
        f"<backingStore type='network'><format type='raw'/>{SOURCE.format(image)}<backingStore/>"
        "</backingStore><target dev='vda' bus='virtio'/></disk>"), tmp_path, stamp=False)
    a.virsh("suspend", "vm")
    cluster.restart_host()
    serial, before = a.root / "var/log/serial", len(a.console())
    a.virsh("resume", "vm")
    wait_until(lambda: len(serial.read_text()) > before + 3, "the guest's next reads")
    require("E" not in serial.read_text(), "the guest had an I/O error")


def test_no_vm_is_restored_with_uefi_variables_that_a_restart_would_lose(
    shared_site: Site, disk: str, tmp_path: Path
) -> None:
    cluster, (a, b) = shared_site
    cluster.create(name := f"{disk}-variables", "128K")
    with a.replaced_hook(LENIENT_HOOK):
        boot((a, b), domain_xml(device_xml(cluster, disk), flash(SOURCE.format(name))),
             tmp_path)
    a.virsh("save", "vm", tmp_path / "save")
    if not refusal(a, "restore", tmp_path / "save"):
        words = Path(f"/proc/{a.pid()}/cmdline").read_text().split("\0")
        [drive] = (word for word in words if name in word)
        require("reconnect-delay" in drive, "QEMU would not wait for its host")


def test_two_vms_that_share_a_read_only_disk_both_migrate(
    shared_site: Site, disk: str, tmp_path: Path
) -> None:
    cluster, (a, b) = shared_site
    cluster.create("shared", "4M")
    shared = plain_device("shared", "vdz").replace("</disk>", "<readonly/></disk>")
    boot((a, b), domain_xml(device_xml(cluster, disk) + shared), tmp_path)
    other = domain_xml(shared).replace(">vm<", ">other<").replace("1</uuid>", "2</uuid>")
    (tmp_path / "other.xml").write_text(other)
    a.virsh("create", tmp_path / "other.xml")
    wait_until(lambda: ' serial="' in a.virsh("dumpxml", "other"), "the other's stamp")
    a.migrate(b)
    b.wait_for_work()
    said = refusal(a, *("other" if word == "vm" else word for word in a.migration(b)))
    assert not said or "shared is in use" in said
    require(not said, said)


def test_a_save_that_the_service_missed_lends_no_older_one_its_stamp(
    shared_site: Site, disk: str, tmp_path: Path
) -> None:
    (cluster, (a, b)), old, xml = shared_site, tmp_path / "old", tmp_path / "later.xml"
    boot((a, b), domain_xml(device_xml(cluster, disk)), tmp_path)
    a.virsh("save", "vm", old)
    a.virsh("restore", old)
    a.wait_for_work()
    a.service.send_signal(signal.SIGSTOP)
    try:
        a.virsh("save", "vm", tmp_path / "later")
    finally:
        a.service.send_signal(signal.SIGCONT)
    xml.write_text(a.virsh("save-image-dumpxml", tmp_path / "later"))
    a.virsh("save-image-define", old, xml)
    require(refusal(a, "restore", old, "--paused") != "", "old memory is on the later disk")


def test_no_stale_xml_migrates_a_vm_whose_service_and_host_are_down(
    shared_site: Site, disk: str, tmp_path: Path
) -> None:
    (cluster, (a, b)), file = shared_site, tmp_path / "vm.xml"
    for name in ("one", "two"):
        cluster.cli("snapshot", "create", f"{disk}@{name}")
        source = SOURCE.format(cluster.attach(f"{disk}@{name}"))
        (tmp_path / name).write_text(
            f"<disk type='network' device='cdrom'>{source}<target dev='hdc'/></disk>")
    file.write_text(domain_xml((tmp_path / "one").read_text()))
    a.virsh("create", file, "--paused")
    a.wait_for_stamp()
    file.write_text(a.virsh("dumpxml", "vm", "--migratable"))
    with a.frozen_service():
        a.virsh("update-device", "vm", tmp_path / "two", "--live", "--force")
        cluster.kill("host0")
        said = refusal(a, *a.migration(b, f"--xml={file}"))
    cluster.start("host0")
    cluster.wait_for_member("host0", up=True)
    require(said != "", "its drive has the earlier medium")
