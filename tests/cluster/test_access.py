"""Nobody gets in by default."""

import grp
import os
import stat
from pathlib import Path

from cluster import MILLPOND, Cluster, run


def test_another_key_is_refused(shared_cluster: Cluster, tmp_path: Path) -> None:
    config, key = tmp_path / "millpond.toml", tmp_path / "cluster.key"
    config.write_text(shared_cluster.config.read_text())
    key.touch(0o600)
    key.write_text(os.urandom(32).hex() + "\n")
    assert (
        "key"
        in run(MILLPOND, "--config", config, "disk", "create", "a", "--size", "1M", status=1).stderr
    )
    assert shared_cluster.json("disk", "ls") == []

    key.write_text((shared_cluster.dir / "cluster.key").read_text())
    run(MILLPOND, "--config", config, "status")
    key.chmod(0o644)
    assert "cluster.key" in run(MILLPOND, "--config", config, "status", status=1).stderr


def test_etcd_takes_only_clients_with_certificates(shared_cluster: Cluster) -> None:
    member = shared_cluster.settings()["etcd"]["etcd0"]
    certs = shared_cluster.dir / "certs"
    curl = ["curl", "--silent", "--fail", "--noproxy", "*", "--cacert", certs / "ca.crt"]
    identity = ["--cert", certs / "client.crt", "--key", certs / "client.key"]
    assert "etcdserver" in run(*curl, *identity, f"https://{member['address']}/version").stdout
    for address in (member["address"], member["peer_address"]):
        for scheme in ("https", "http"):
            assert run(*curl, f"{scheme}://{address}/version", status=None).returncode != 0


def test_secrets_data_and_sockets_are_private(shared_cluster: Cluster) -> None:
    root = shared_cluster.dir
    private = [
        *root.glob("**/*.key"),
        *root.glob("node*/*"),
        root / "etcd0",
        Path(shared_cluster.socket()),
    ]
    assert len(private) >= 12
    assert [path for path in private if path.stat().st_mode & 0o077] == []


def test_everything_listens_on_loopback(shared_cluster: Cluster) -> None:
    listening = run("ss", "--no-header", "--listening", "--tcp", "--numeric", "--processes").stdout
    for process in shared_cluster.processes().values():
        addresses = [
            line.split()[3] for line in listening.splitlines() if f"pid={process['pid']}," in line
        ]
        assert addresses and all(address.startswith("127.0.0.1:") for address in addresses)


def test_a_socket_can_be_opened_to_a_group(cluster: Cluster) -> None:
    group = grp.getgrgid(os.getgid()).gr_name
    cluster.kill("host1")
    text = cluster.config.read_text()
    cluster.config.write_text(
        text.replace("[host.host1]", f'[host.host1]\nsocket_group = "{group}"')
    )
    cluster.start("host1")
    assert stat.S_IMODE(os.stat(cluster.socket("host1")).st_mode) == 0o660
