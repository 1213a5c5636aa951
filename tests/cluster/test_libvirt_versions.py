"""What only a later libvirt than Debian 12's can do. docs/dev/testing.md says how to run these."""

from pathlib import Path

import pytest

import test_libvirt
from cluster import Cluster, run
from libvirt_machine import device_xml, domain_xml
from test_libvirt import SOURCE, Machines, boot, flash

shared_site, shared_cluster = test_libvirt.shared_site, test_libvirt.shared_cluster
machines, vm = test_libvirt.machines, test_libvirt.vm


@pytest.fixture(scope="module", autouse=True)
def later_libvirt() -> None:
    if int(run("virsh", "--version").stdout.partition(".")[0]) < 11:
        pytest.skip("this needs libvirt 11.2 or later")


def test_a_revert_to_an_external_snapshot_is_checked(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    """libvirt itself refuses it unless the Millpond disk lies under a file."""
    a = machines[0]
    boot(machines, domain_xml(device_xml(shared_cluster, vm)), tmp_path)
    a.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata",
            f"--diskspec=vda,file={tmp_path}/lower")
    a.virsh("snapshot-create-as", "vm", vm, f"--memspec={tmp_path}/memory",
            f"--diskspec=vda,file={tmp_path}/upper")
    try:
        assert "allow-resume vm" in a.virsh("snapshot-revert", "vm", vm, status=1)
    finally:
        a.virsh("snapshot-delete", "vm", vm, "--metadata")
        a.virsh("destroy", "vm", status=None)
        (a.root / "var/log/serial").unlink()


@pytest.mark.parametrize("form", ["sparse", "sparse --parallel-channels=2", "gzip"])
def test_a_save_is_checked_in_each_format(
    machines: Machines, vm: str, tmp_path: Path, form: str
) -> None:
    a, xml, (name, *flags) = machines[0], tmp_path / "later.xml", form.split()
    a.virsh("save", "vm", old := tmp_path / "old", "--image-format", name, *flags)
    a.virsh("restore", old, *flags)
    a.wait_for_work()
    a.virsh("save", "vm", later := tmp_path / "later", "--image-format", name, *flags)
    xml.write_text(a.virsh("save-image-dumpxml", later))
    assert "has been written" in a.virsh("restore", old, *flags, status=1)
    assert "another stamp" in a.virsh("restore", old, *flags, "--xml", xml, status=1)
    a.virsh("restore", later, *flags)


def test_qemu_waits_for_uefi_variables_that_have_a_reconnect(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    shared_cluster.create(f"{vm}-variables", "128K")
    source = SOURCE.format(f"{vm}-variables").replace("<host", "<reconnect delay='77'/><host")
    boot(machines, domain_xml(device_xml(shared_cluster, vm), flash(source)), tmp_path)
    machines[0].migrate(machines[1])
    machines[1].wait_for_work()
    assert '"reconnect-delay":77' in Path(f"/proc/{machines[1].pid()}/cmdline").read_text()
