"""Open bugs in who can come by a key. Each test ends with what should hold."""

import hmac
import re
from pathlib import Path

import pytest

from clients import Clients, Process
from cluster import MILLPOND, Cluster, wait_until
from ports import free_ports
from test_known_setup_faults import found_alone
from test_restore import OpenBug, require
from test_setup import Site

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="a known issue")


def derive(secret: bytes, purpose: bytes, subject: bytes = b"") -> bytes:
    """As docs/formats/keys.md says."""
    info = b"millpond " + purpose + b":" + subject
    return hmac.digest(hmac.digest(b"", secret, "sha256"), info + b"\1", "sha256")


def test_a_hosts_machine_cannot_remove_a_disk_that_it_was_not_given(tmp_path: Path) -> None:
    found_alone(site := Site(tmp_path))
    site.join("d", "--address", site.addresses["d"], "--no-node")
    a, d = site.machines["a"], site.machines["d"]
    with site.running("a", "etcd"), site.running("a", "manager"):
        wait_until(lambda: a.cli("disk", "ls", status=None).returncode == 0, "the metadata")
        a.create("private", "1M")
        d.cli("disk", "rm", "private", status=None)
        is_kept = "private" in a.cli("disk", "ls").stdout
    require(is_kept, "any machine's key controls every disk")


def test_init_warns_if_the_master_key_is_on_the_drive_of_the_data(tmp_path: Path) -> None:
    said = found_alone(Site(tmp_path)).replace(str(tmp_path), "")
    assert (tmp_path / "a" / "master.key").exists()
    require(bool(re.search(r"master.key.*(drive|device|file system)", said)), said)


def test_a_disks_key_never_crosses_the_network_in_the_clear(
    strict: Cluster, clients: Clients
) -> None:
    strict.kill("host0", "manager0")
    text = re.sub(r"(?m)^encrypt =.*\n", "", strict.config.read_text())
    strict.config.write_text(text.replace("[cluster]\n", "[cluster]\nencrypt = false\n"))
    strict.start("manager0")
    manager, port = strict.settings()["manager"]["manager0"]["address"], free_ports(1)
    heard, relayed = strict.dir / "heard", strict.dir / "relayed.toml"
    relayed.write_text(strict.config.read_text().replace(f'"{manager}"', f'"127.0.0.1:{port}"'))
    clients.keep(Process("socat", "-R", heard, f"TCP-LISTEN:{port},bind=127.0.0.1,reuseaddr,fork",
                         f"TCP:{manager}"))
    clients.keep(Process(MILLPOND, "--config", relayed, "host", "--name", "host0"))
    strict.wait_for_member("host0", up=True)
    strict.write("d", 0, b"x" * 4096)

    tenant = derive(bytes.fromhex(strict.cli("key", "show").stdout), b"default tenant")
    disk = int(strict.json("disk", "info", "d")["id"], 16)
    key = derive(tenant, b"blocks", disk.to_bytes(8, "little"))
    strict.kill_all()
    require(key not in heard.read_bytes(), "the relay saw the disk's key")
