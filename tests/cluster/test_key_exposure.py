"""Who can come by a key."""

import hmac
import re
from pathlib import Path

from clients import Clients, Process
from cluster import MILLPOND, Cluster
from ports import free_ports
from test_setup import Site


def derive(secret: bytes, purpose: bytes, subject: bytes = b"") -> bytes:
    """As docs/formats/keys.md says."""
    info = b"millpond " + purpose + b":" + subject
    return hmac.digest(hmac.digest(b"", secret, "sha256"), info + b"\1", "sha256")


def test_init_warns_if_the_master_key_is_on_the_drive_of_the_data(tmp_path: Path) -> None:
    site, warning = Site(tmp_path), "master.key is on the same drive"
    assert warning in site.init()
    assert warning in site.join("b")
    assert warning not in site.join("c", "--no-node")
    assert warning not in site.join("d", "--address", site.addresses["d"])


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
    assert key not in heard.read_bytes(), "the relay saw the disk's key"
