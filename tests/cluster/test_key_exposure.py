"""Who can come by a key."""

import hmac
import re
from pathlib import Path

from clients import Clients, Process
from cluster import MILLPOND, Cluster
from ports import free_ports
from test_setup import Site


def derive(secret: bytes, purpose: bytes, subject: bytes = b"") -> bytes:
    """As docs/dev/formats/keys.md says."""
    info = b"millpond " + purpose + b":" + subject
    return hmac.digest(hmac.digest(b"", secret, "sha256"), info + b"\1", "sha256")


def test_init_warns_if_the_master_key_is_on_the_drive_of_the_data(tmp_path: Path) -> None:
    site, warning = Site(tmp_path), "master.key is on the same drive"
    assert warning in site.init()
    assert warning in site.join("b")
    assert warning not in site.join("c", "--no-node")
    assert warning not in site.join("d", "--address", site.addresses["d"])


def turn_encryption_off(cluster: Cluster) -> None:
    text = re.sub(r"(?m)^encrypt =.*\n", "", cluster.config.read_text())
    cluster.config.write_text(text.replace("[cluster]\n", "[cluster]\nencrypt = false\n"))


def relay(cluster: Cluster, clients: Clients, address: str) -> tuple[Path, Path]:
    """A configuration whose manager is a relay to `address`, and a file of all that answers."""
    manager, port = cluster.settings()["manager"]["manager0"]["address"], free_ports(1)
    config, heard = cluster.dir / f"relayed-{port}.toml", cluster.dir / f"heard-{port}"
    config.write_text(cluster.config.read_text().replace(f'"{manager}"', f'"127.0.0.1:{port}"'))
    clients.keep(Process("socat", "-R", heard, f"TCP-LISTEN:{port},bind=127.0.0.1,reuseaddr,fork",
                         f"TCP:{address}"))
    return config, heard


def test_a_disks_key_never_crosses_the_network_in_the_clear(
    strict: Cluster, clients: Clients
) -> None:
    strict.kill("host0", "manager0")
    turn_encryption_off(strict)
    strict.start("manager0")
    relayed, heard = relay(strict, clients, strict.settings()["manager"]["manager0"]["address"])
    clients.keep(Process(MILLPOND, "--config", relayed, "host", "--name", "host0"))
    strict.wait_for_member("host0", up=True)
    strict.write("d", 0, b"x" * 4096)

    tenant = derive(bytes.fromhex(strict.cli("key", "show").stdout), b"default tenant")
    disk = int(strict.json("disk", "info", "d")["id"], 16)
    key = derive(tenant, b"blocks", disk.to_bytes(8, "little"))
    strict.kill_all()
    assert key not in heard.read_bytes(), "the relay saw the disk's key"


def test_a_host_answers_nobody_in_the_clear(strict: Cluster, clients: Clients) -> None:
    """Its answers include what a migrating VM reads. A node's show that the relay sees answers."""
    strict.kill("host0", "node0")
    turn_encryption_off(strict)
    strict.start("host0", "node0")
    settings = strict.settings()
    for role, address, is_clear in (("node", "log_address", True), ("host", "address", False)):
        strict.wait_for_member(f"{role}0", up=True)
        config, heard = relay(strict, clients, settings[role][f"{role}0"][address])
        strict.cli("--config", config, "disk", "ls", status=1)
        assert (b"is not served here" in heard.read_bytes()) == is_clear and heard.stat().st_size
