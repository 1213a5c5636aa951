"""Open bugs under libvirt. Each test ends with what should hold, and is expected to fail."""

from pathlib import Path
from typing import Iterator

import pytest
from cluster import Cluster, run, wait_until
from libvirt_machine import Machine, create_guest, device_xml, domain_xml, made_to_pause
from test_libvirt import Machines, boot, plain_device, site
from test_restore import OpenBug, require

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="see docs/known-issues.md")
Site = tuple[Cluster, Machines]


@pytest.fixture
def own_site(tmp_path: Path) -> Iterator[Site]:
    with site(tmp_path) as made:
        create_guest(made[0], "d", tmp_path)
        yield made


def refusal(machine: Machine, *words: object) -> str:
    result = run("virsh", *words, env=machine.env, status=None)
    return result.stderr if result.returncode else ""


def test_blockcommit_works_after_a_restart_on_an_overlay(own_site: Site, tmp_path: Path) -> None:
    cluster, (a, b) = own_site
    boot((a, b), domain_xml(device_xml(cluster, "d")), tmp_path)
    a.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata",
            "--diskspec", f"vda,file={tmp_path}/overlay")
    a.virsh("destroy", "vm")
    a.virsh("start", "vm")
    a.wait_for_work(stamp=False)
    said = refusal(a, "blockcommit", "vm", "vda", "--active", "--pivot")
    assert not said or "read-only" in said
    require(not said, said)


def test_two_vms_that_share_a_read_only_disk_both_migrate(own_site: Site, tmp_path: Path) -> None:
    cluster, (a, b) = own_site
    cluster.create("shared", "4M")
    shared = plain_device("shared", "vdz").replace("</disk>", "<readonly/></disk>")
    boot((a, b), domain_xml(device_xml(cluster, "d") + shared), tmp_path)
    other = domain_xml(shared).replace(">vm<", ">other<").replace("1</uuid>", "2</uuid>")
    (tmp_path / "other.xml").write_text(other)
    a.virsh("create", tmp_path / "other.xml")
    try:
        a.migrate(b)
        b.wait_for_work()
        said = refusal(a, *("other" if word == "vm" else word for word in a.migration(b)))
    finally:
        for machine in (a, b):
            machine.virsh("destroy", "other", status=None)
    assert not said or "shared" in said
    require(not said, said)


def test_a_vm_that_waits_for_its_host_stays_paused_after_a_migration_with_suspend(
    own_site: Site, tmp_path: Path
) -> None:
    cluster, (a, b) = own_site
    boot((a, b), domain_xml(made_to_pause(device_xml(cluster, "d"))), tmp_path)
    with a.frozen_service():
        cluster.kill("host0")
        a.wait_for_state("paused (I/O error)")
        a.virsh("resume", "vm")  # QEMU begins to reconnect at its second failed request
        a.wait_for_state("paused (I/O error)")
        cluster.start("host0")
        wait_until(lambda: cluster.json("disk", "info", "d")["connected"], "QEMU's return")
        a.migrate(b, "--suspend")
    require(not b.is_resumed_within(60), "the service resumed it")


def test_a_vm_runs_on_though_its_destinations_service_stops(own_site: Site, tmp_path: Path) -> None:
    cluster, (a, b) = own_site
    boot((a, b), domain_xml(made_to_pause(device_xml(cluster, "d"))), tmp_path)
    with b.frozen_service():
        a.migrate(b)
        wait_until(lambda: len(b.console()) > 3 or b.virsh("domstate", "vm") == "paused",
                   "the guest's work, or a pause")
        require(b.virsh("domstate", "vm") == "running", "it has paused")
