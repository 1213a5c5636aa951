"""Remote, proxied and migrating clients, while links, machines and managers fail."""

import os
import re
import select
import socket
import struct
import time
from typing import Callable

import nbd
import pytest

from clients import Clients, Port, is_removable
from cluster import Cluster, run, wait_until
from test_health import own_network  # noqa: F401
from test_remote_clients import vanish_before_a_reply

BLOCK = b"a" * 4096


def migrate(cluster: Cluster, *flags: str) -> tuple[nbd.NBD, str]:
    """Gives a source on host0 that has written, and its destination's name for host1."""
    source = cluster.connect(cluster.attach("d", "host0", *flags))
    source.pwrite(BLOCK, 0)
    return source, cluster.json("disk", "migrate", "d", "--to", "host1", *flags)[0]["export"]


def port_for_orders(cluster: Cluster) -> str:
    return str(cluster.settings()["host"]["host0"]["address"]).rsplit(":")[-1]


def abort_connections(port: Port) -> None:
    """To their host, this is as if they had timed out."""
    sockets = ["--tcp", "--no-header", "state", "established", f"sport = :{port.number}"]
    run("ss", "--kill", *sockets, status=None)
    if run("ss", *sockets).stdout:
        pytest.skip("this kernel cannot abort a connection")


def clients_of(cluster: Cluster) -> str:
    return cluster.cli("disk", "info", "d").stdout


@pytest.mark.usefixtures("own_network")
def test_a_vanished_destination_is_refused_once_a_tool_has_written(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster()
    cluster.create("d", "1M")
    port = Port(cluster, "host1")
    source, name = migrate(cluster, "--token")
    moved = port.open(port.uri(name))
    assert moved.pread(len(BLOCK), 0) == BLOCK
    abort_connections(port)
    wait_until(lambda: "on host1: idle" in clients_of(cluster), "the destination's vanishing")
    source.shutdown()
    cluster.write("d", 0, b"b" * len(BLOCK))
    with pytest.raises(nbd.Error):
        port.open(port.uri(name))


@pytest.mark.usefixtures("own_network")
def test_a_disconnect_that_has_failed_closes_nothing_later(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("d", "1M")
    client, port = cluster.open("d"), port_for_orders(cluster)
    client.pwrite(BLOCK, 0)
    run("nft", f"add rule ip t in tcp dport {port} drop")
    said = cluster.cli("disk", "disconnect", "d", status=3).stderr
    assert client.pread(len(BLOCK), 0) == BLOCK
    run("nft", "flush chain ip t in")
    unsent = ["ss", "--tcp", "--no-header", "state", "fin-wait-1", f"dport = :{port}"]
    wait_until(lambda: not run(*unsent).stdout, "the arrival of what was held up")
    is_closed = select.select([client.aio_get_fd()], [], [], 5)[0]
    assert "may yet be" in said or not is_closed, "the order is obeyed after its command's end"


@pytest.mark.usefixtures("own_network")
def test_a_disk_follows_its_vm_though_the_two_hosts_do_not_reach_each_other(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster()
    cluster.create("d", "1M")
    source, name = migrate(cluster, "--qemu")
    moved = cluster.connect(name, "host1")
    assert moved.pread(len(BLOCK), 0) == BLOCK
    # The manager keeps the connections that it has.
    port = port_for_orders(cluster)
    dialled = run("ss", "--tcp", "--numeric", "--processes", f"dport = :{port}").stdout
    own = re.findall(rf":(\d+) +\S+:{port} .*pid={cluster.processes()['host1']['pid']},", dialled)
    for which in (f"tcp sport {{ {','.join(own)} }}", "tcp flags == syn"):
        run("nft", f"add rule ip t in tcp dport {port} {which} drop")
    source.shutdown()
    moved.aio_pwrite(BLOCK, 0)
    moved.poll(0)
    deadline = time.monotonic() + 15
    while cluster.owner("d") != "host1":
        assert time.monotonic() < deadline, "the disk stays with a host that has no client of it"
        time.sleep(0.5)


def test_a_snapshot_stays_while_its_readers_proxy_restarts(
    strict: Cluster, clients: Clients
) -> None:
    strict.cli("snapshot", "create", "d@s")
    proxy = clients.socat()
    reader = clients.vm(strict.attach("d@s"), proxy, read_only=True)
    assert reader.does("read") and "in use" in strict.refused("snapshot", "rm", "d@s")
    proxy.kill()
    clients.socat()
    removal = strict.cli("snapshot", "rm", "d@s", status=None)
    assert removal.returncode == 1, "the snapshot is removed under its reader"


@pytest.mark.usefixtures("own_network")
def test_a_remote_client_lets_go_when_its_machine_reboots(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster()
    cluster.create("d", "1M")
    port = Port(cluster)
    client = port.open(port.uri(port.named("d")))
    client.pwrite(BLOCK, 0)
    vanish_before_a_reply(client)  # So its host resends, which is sooner than it probes.
    run("nft", f"add rule ip t in tcp dport {port.number} drop")
    with socket.socket(fileno=os.dup(client.aio_get_fd())) as wire:
        wire.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    del client
    time.sleep(3)  # The machine is down. Afterwards it answers with a reset.
    run("nft", "flush chain ip t in")
    wait_until(lambda: "not connected" in clients_of(cluster), "the connection's end")
    removal = cluster.cli("disk", "rm", "d", status=None)
    assert removal.returncode == 0, removal.stderr


@pytest.mark.usefixtures("own_network")
@pytest.mark.parametrize("resetter", ["firewall", "rebooted machine"])
def test_an_idle_client_lets_go_at_a_reset_only_if_it_had_fallen_silent(
    make_cluster: Callable[..., Cluster], resetter: str
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("d", "1M")
    port = Port(cluster)
    client = port.open(port.uri(port.named("d")))
    client.pwrite(BLOCK, 0)
    hosts_end = ["ss", "--tcp", "--options", "state", "established", f"sport = :{port.number}"]
    wait_until(lambda: "keepalive" in run(*hosts_end).stdout, "an idle connection")
    questions = f"ip t in tcp sport {port.number}"
    if resetter == "rebooted machine":
        run("nft", f"add rule {questions} counter drop")
        wait_until(lambda: "packets 0 " not in run("nft", "list chain ip t in").stdout, "a probe")
    run("nft", f"insert rule {questions} reject with tcp reset")
    assert is_removable(cluster) == (resetter == "rebooted machine")


def test_a_destinations_read_waits_while_the_owner_lacks_the_key(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=3)
    cluster.create("d", "1M")
    cluster.cli("host", "drain", "host1")  # It will have the key, so no failover may choose it.
    _source, name = migrate(cluster, "--qemu")
    moved = cluster.connect(name, "host1")
    assert moved.pread(len(BLOCK), 0) == BLOCK
    cluster.kill("manager0")
    (cluster.dir / "master.key").unlink()
    cluster.start("manager0")
    cluster.restart_host("host0")
    cookie = moved.aio_pread(nbd.Buffer(len(BLOCK)), 0)
    try:
        while not moved.aio_command_completed(cookie) and moved.poll(5000):
            pass
    except nbd.Error as error:
        assert error.errno != "EIO", "the guest gets an I/O error"


@pytest.mark.usefixtures("own_network")
def test_a_vanished_client_reconnects_without_a_manager(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster()
    cluster.create("d", "1M")
    port = Port(cluster)
    name = port.uri(port.named("d"))
    client = port.open(name)
    client.pwrite(BLOCK, 0)
    cluster.kill("manager0")
    abort_connections(port)
    assert port.open(name).pread(len(BLOCK), 0) == BLOCK
