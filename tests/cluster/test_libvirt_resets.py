"""A clone that is reset when its VM stops, under the real libvirt."""

from pathlib import Path

from cluster import wait_until
from libvirt_machine import create_guest, device_xml, domain_xml
from test_libvirt import boot, site


def test_a_stop_resets_a_disk_and_a_migration_or_a_save_does_not(tmp_path: Path) -> None:
    with site(tmp_path) as (cluster, (a, b)):

        def count() -> int:
            cluster.cli("disk", "export", "desk", tmp_path / "disk", "--force")
            return int.from_bytes((tmp_path / "disk").read_bytes()[512:516], "little")

        def parent() -> str:
            return str(cluster.json("disk", "info", "desk")["parent"])

        create_guest(cluster, "golden", tmp_path)
        for version in ("v1", "v2", "v3"):
            cluster.cli("snapshot", "create", f"golden@{version}")
        cluster.cli("clone", "golden@v1", "desk")
        boot((a, b), domain_xml(device_xml(cluster, "desk")), tmp_path)
        cluster.cli("disk", "on-stop", "desk", "--reset", "--to", "golden@v2")

        a.migrate(b)
        b.wait_for_work()
        b.virsh("managedsave", "vm")
        b.virsh("start", "vm")
        b.wait_for_work()
        assert parent() == "golden@v1" and count() > 0

        b.virsh("destroy", "vm")
        wait_until(lambda: parent() == "golden@v2", "the reset")
        assert count() == 0

        cluster.cli("disk", "on-stop", "desk", "--to", "golden@v3")
        a.virsh("start", "vm")
        assert parent() == "golden@v3"
        a.virsh("destroy", "vm")

        # What follows an offline migration is a boot too.
        cluster.cli("disk", "on-stop", "desk", "--to", "golden@v1")
        a.virsh("migrate", "--offline", "--persistent", "vm", b.uri)
        b.virsh("start", "vm")
        assert parent() == "golden@v1"
        b.virsh("destroy", "vm")

        # A boot that was taken for something else does not run on what the last one left.
        def boot_takes(version: str) -> None:
            cluster.cli("disk", "on-stop", "desk", "--to", f"golden@{version}")
            assert "disk desk has not been reset" in b.virsh("start", "vm", status=1)
            b.virsh("start", "vm")
            assert parent() == f"golden@{version}"

        b.millpond("libvirt", "allow-resume", "vm")
        boot_takes("v2")
        b.wait_for_work()
        b.migrate(a)
        a.wait_for_work()
        stamped = a.virsh("dumpxml", "--migratable", "vm")
        assert "millpond" in stamped.partition("</metadata>")[0]
        a.virsh("destroy", "vm")
        (tmp_path / "stamped.xml").write_text(stamped)
        a.virsh("define", tmp_path / "stamped.xml")
        a.virsh("migrate", "--offline", "--persistent", "vm", b.uri)
        boot_takes("v3")
