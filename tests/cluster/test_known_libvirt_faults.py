"""Open bugs under libvirt. Each test ends with what should hold."""

import uuid
from pathlib import Path
from typing import Iterator

import pytest

import test_libvirt
from cluster import Cluster, run, wait_until
from libvirt_machine import Machine, create_guest, device_xml, domain_xml
from test_libvirt import Machines, boot, plain_device
from test_restore import OpenBug, require

shared_site = test_libvirt.shared_site
Site = tuple[Cluster, Machines]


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


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 41")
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
