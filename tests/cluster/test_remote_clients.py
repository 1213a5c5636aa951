"""NBD over TCP, on loopback."""

import os
import socket
from pathlib import Path
from signal import SIGTERM

import nbd
import pytest

from cluster import MIB, Cluster, assert_same, run


class Port:
    """Has host0 serve remote clients, with a key that is in a folder as QEMU wants it."""

    def __init__(self, cluster: Cluster) -> None:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.number = probe.getsockname()[1]
        self.key = cluster.dir / "keys.psk"
        self.key.touch(0o600)
        self.key.write_text(f"desks:{os.urandom(32).hex()}\n")
        settings = f'remote_address = "127.0.0.1:{self.number}"\nremote_key_file = "keys.psk"\n'
        title = "[host.host0]\n"
        cluster.config.write_text(cluster.config.read_text().replace(title, title + settings))
        cluster.kill("host0", number=SIGTERM)
        cluster.start("host0")

    def uri(self, export: str, key: Path | None = None, user: str = "desks") -> str:
        return f"nbds://{user}@127.0.0.1:{self.number}/{export}?tls-psk-file={key or self.key}"

    def open(self, uri: str) -> nbd.NBD:
        client = nbd.NBD()
        client.set_uri_allow_local_file(True)
        client.connect_uri(uri)
        return client


@pytest.fixture
def port(cluster: Cluster) -> Port:
    cluster.create("d", "40M")
    return Port(cluster)


def test_qemu_and_libnbd_use_a_disk_over_tls(cluster: Cluster, port: Port, tmp_path: Path) -> None:
    client = port.open(port.uri("d"))
    assert client.get_tls_negotiated()
    client.pwrite(data := os.urandom(32 * MIB), MIB)
    assert_same(client.pread(32 * MIB, MIB), data)
    client.shutdown()

    credentials = f"tls-creds-psk,id=tls,endpoint=client,dir={cluster.dir},username=desks"
    disk = f"driver=nbd,host=127.0.0.1,port={port.number},export=d,tls-creds=tls"
    requests = ["-c", "write -P 7 0 1M", "-c", "read -P 7 0 1M"]
    run("qemu-io", "--object", credentials, "--image-opts", disk, *requests)

    cluster.cli("snapshot", "create", "d@s")
    run("nbdcopy", port.uri("d@s"), tmp_path / "copy")
    assert_same((tmp_path / "copy").read_bytes(), b"\7" * MIB + data + bytes(7 * MIB))


def test_tls_is_shut_down_after_a_goodbye(port: Port) -> None:
    client, said = port.open(port.uri("d")), list[str]()
    client.set_debug_callback(lambda _context, message: said.append(message))
    client.set_debug(True)
    client.shutdown()
    assert said and not [line for line in said if "non-properly terminated" in line]


def test_a_disk_takes_one_remote_connection_at_a_time(port: Port) -> None:
    first = port.open(port.uri("d"))
    assert not first.can_multi_conn()
    with pytest.raises(nbd.Error):
        port.open(port.uri("d"))
    first.pwrite(b"a" * 512, 0)
    del first
    assert port.open(port.uri("d")).pread(512, 0) == b"a" * 512


def test_a_remote_connection_keeps_its_place_under_a_new_name(cluster: Cluster, port: Port) -> None:
    first = port.open(port.uri("d"))
    cluster.cli("disk", "rename", "d", "e")
    with pytest.raises(nbd.Error):
        port.open(port.uri("e"))
    cluster.create("d")
    port.open(port.uri("d")).pwrite(b"a" * 512, 0)
    assert first.pread(512, 0) == bytes(512)


def test_nothing_is_served_without_the_key(cluster: Cluster, port: Port, tmp_path: Path) -> None:
    clear = f"nbd://127.0.0.1:{port.number}"
    assert "TLS" in run("qemu-io", "-f", "raw", f"{clear}/d", "-c", "quit", status=1).stderr
    run("nbdinfo", "--list", clear, status=1)
    clusters_key = (cluster.dir / "cluster.key").read_text().strip()
    for user, key in (("desks", os.urandom(32).hex()), ("millpond-cluster", clusters_key)):
        (tmp_path / "wrong").write_text(f"{user}:{key}\n")
        with pytest.raises(nbd.Error):
            port.open(port.uri("d", tmp_path / "wrong", user))
    assert cluster.owner("d") is None
    assert port.open(port.uri("d")).pread(512, 0) == bytes(512)


def test_a_host_refuses_an_unfit_key(cluster: Cluster, port: Port) -> None:
    cluster.kill("host0")
    start = ["host", "--name", "host0"]
    port.key.write_text("desks:" + (cluster.dir / "cluster.key").read_text())
    assert "the cluster's own key" in cluster.refused(*start)
    port.key.write_text("desks:1234\n")
    assert "64 hexadecimal digits" in cluster.refused(*start)
    port.key.chmod(0o644)
    assert "chmod 600" in cluster.refused(*start)
