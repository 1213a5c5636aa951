"""Changing the master key, in a file and in Vault."""

import json
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import MIB, Cluster, assert_same, run, wait_until
from ports import free_ports
from test_keys import problems, restore
from test_restore import restore as restore_metadata

VAULT = shutil.which("/usr/local/lib/millpond-tests/vault/bin/vault") or shutil.which("vault")
POLICY = """
path "secret/data/pond" { capabilities = ["create", "read", "update"] }
path "secret/destroy/pond" { capabilities = ["update"] }
"""
DATA = os.urandom(MIB)
DISKS = ("d", "acme:d")


def fill(cluster: Cluster) -> None:
    cluster.cli("tenant", "create", "acme")
    for disk in DISKS:
        cluster.create(disk, "1M")
        cluster.write(disk, 0, DATA)


def read_after_a_restart(cluster: Cluster) -> None:
    cluster.kill_all()
    cluster.start(*cluster.processes())
    cluster.wait_for_health("ok")
    for disk in DISKS:
        assert_same(cluster.read(disk, host="host1"), DATA)


def test_a_rotation_that_was_cut_short_is_finished_and_leaves_no_old_key(cluster: Cluster) -> None:
    fill(cluster)
    file = cluster.dir / "master.key"
    first = file.read_text()
    cluster.kill("node2")
    assert "node2" in cluster.refused("key", "rotate")
    assert file.read_text() == first
    cluster.start("node2")
    cluster.wait_for_health("ok")

    # Nothing may depend on a key that the operator has not been given.
    with open("/dev/full", "w") as full:
        lost = subprocess.run([cluster.program, "key", "rotate"], stdout=full, env=cluster.env)
    assert lost.returncode == 3
    assert cluster.cli("key", "show").stdout == first
    wait_until(lambda: "millpond key rotate" in problems(cluster), lambda: problems(cluster))

    second = cluster.cli("key", "rotate").stdout
    third = cluster.cli("key", "rotate").stdout
    assert len({first, second, third}) == 3
    assert len(re.findall("  user .*  key rotate  ", cluster.cli("audit").stdout)) == 2
    assert cluster.cli("key", "show").stdout == third
    assert "not this cluster's recovery key" in restore(cluster, second, status=1)
    file.write_text(first)  # as on another manager's machine
    restore(cluster, third)
    assert [each.read_text() for each in cluster.dir.glob("master.key*")] == [third]
    read_after_a_restart(cluster)


def test_restored_metadata_undoes_neither_a_rotation_nor_an_erasure(cluster: Cluster) -> None:
    fill(cluster)
    backup = cluster.dir / "backup"
    cluster.cli("disk", "detach", *DISKS, "--force")
    cluster.cli("metadata", "backup", backup)
    cluster.cli("tenant", "rm", "acme", "--erase")
    key = cluster.cli("key", "rotate").stdout
    restore_metadata(cluster, backup)
    wait_until(lambda: cluster.cli("key", "show", status=None).stdout == key, "the present key")
    assert "tenant was erased" in cluster.refused("disk", "export", "acme:d", cluster.dir / "d")
    cluster.create("new", "1M")
    cluster.write("new", 0, DATA)


class Vault:
    def __init__(self, folder: Path) -> None:
        folder.mkdir()
        port = free_ports(1)
        self.address = f"https://127.0.0.1:{port}"
        self.authority = folder / "vault-ca.pem"
        self.env = {
            "HOME": str(folder),
            "VAULT_ADDR": self.address,
            "VAULT_CACERT": str(self.authority),
            "VAULT_TOKEN": os.urandom(16).hex(),
        }
        options = ["-dev-tls", "-dev-no-store-token", f"-dev-tls-cert-dir={folder}"]
        self.server = subprocess.Popen(
            [str(VAULT), "server", *options, f"-dev-listen-address=127.0.0.1:{port}"],
            env={"HOME": str(folder), "VAULT_DEV_ROOT_TOKEN_ID": self.env["VAULT_TOKEN"]},
            stdout=subprocess.DEVNULL,
        )

    def cli(self, *words: str, input: str | None = None, status: int | None = 0) -> str:
        return run(str(VAULT), *words, input=input, env=self.env, status=status).stdout

    def secrets(self) -> list[dict[str, str]]:
        """Every version that can still be read, or be brought back."""
        about = json.loads(self.cli("kv", "metadata", "get", "-format=json", "secret/pond"))
        kept = [number for number, it in about["data"]["versions"].items() if not it["destroyed"]]
        read = ("kv", "get", "-format=json", "-field=data")
        return [json.loads(self.cli(*read, f"-version={each}", "secret/pond")) for each in kept]


@pytest.fixture
def vault(tmp_path: Path) -> Iterator[Vault]:
    if not VAULT:
        pytest.skip("Vault is not installed")
    vault = Vault(tmp_path / "vault")
    try:
        wait_until(lambda: vault.cli("kv", "put", "secret/up", "a=b", status=None), "Vault's start")
        yield vault
    finally:
        vault.server.kill()
        vault.server.wait()


def test_the_master_key_is_kept_and_rotated_in_vault(cluster: Cluster, vault: Vault) -> None:
    fill(cluster)
    first = cluster.cli("key", "show").stdout
    config, token = cluster.dir / "millpond.toml", cluster.dir / "vault.token"
    head = config.read_text() + '[vault]\npath = "pond"\n'
    token.touch(0o600)
    token.write_text("wrong\n")
    config.write_text(head + 'address = "127.0.0.1"\n')
    assert "https://HOST:PORT" in restore(cluster, first, status=1)
    config.write_text(head + f'address = "{vault.address}"\n')
    assert "certificate" in restore(cluster, first, status=1)
    config.write_text(config.read_text() + f'ca_file = "{vault.authority}"\n')
    assert "permission denied" in restore(cluster, first, status=1)
    vault.cli("policy", "write", "pond", "-", input=POLICY)
    token.write_text(vault.cli("token", "create", "-policy=pond", "-field=token"))
    assert "holds no key" in cluster.refused("key", "show")

    restore(cluster, first)
    (cluster.dir / "master.key").unlink()
    read_after_a_restart(cluster)
    second = cluster.cli("key", "rotate").stdout
    assert vault.secrets() == [{"key": second.strip()}] and second != first
    read_after_a_restart(cluster)
    assert not list(cluster.dir.glob("master.key*"))

    vault.server.kill()
    wait_until(lambda: "cannot reach secret/pond" in problems(cluster), lambda: problems(cluster))
    cluster.create("acme:new", "1M")
    cluster.write("acme:new", 0, DATA)
