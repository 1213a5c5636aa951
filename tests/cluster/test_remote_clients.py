"""NBD over TCP, on loopback."""

import ctypes
import fcntl
import os
import select
import socket
import struct
import subprocess
import termios
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from subprocess import PIPE, STDOUT
from typing import Callable

import nbd
import pytest

from clients import Clients, Port
from cluster import MIB, PATIENCE, Cluster, assert_same, run, wait_until


def hear_only(client: nbd.NBD, longest: int) -> None:
    """Has the client's kernel drop every TCP segment of more than `longest` bytes."""
    length, jump_if_above, verdict, attach_filter = 0x80, 0x25, 0x06, 26
    steps = [(length, 0, 0, 0), (jump_if_above, 0, 1, longest)]
    steps += [(verdict, 0, 0, 0), (verdict, 0, 0, 0xFFFFFFFF)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    with socket.socket(fileno=os.dup(client.aio_get_fd())) as wire:
        try:
            wire.setsockopt(socket.SOL_SOCKET, attach_filter, program)
        except PermissionError:
            pytest.skip("this kernel lets only root filter a TCP socket")


def vanish_before_a_reply(client: nbd.NBD) -> None:
    hear_only(client, longest=60)  # a bare acknowledgement
    client.aio_pread(nbd.Buffer(4096), 0)
    wire, none = client.aio_get_fd(), bytes(4)
    wait_until(lambda: fcntl.ioctl(wire, termios.TIOCOUTQ, none) == none, "its request to arrive")
    hear_only(client, longest=0)


@pytest.fixture
def port(cluster: Cluster) -> Port:
    cluster.create("d", "40M")
    return Port(cluster)


def test_qemu_and_libnbd_use_a_disk_over_tls(cluster: Cluster, port: Port, tmp_path: Path) -> None:
    client = port.open(port.uri(port.named("d")))
    assert client.get_tls_negotiated()
    client.pwrite(data := os.urandom(32 * MIB), MIB)
    assert_same(client.pread(32 * MIB, MIB), data)
    client.shutdown()

    run(*port.qemu_io(port.named("d")), "-c", "write -P 7 0 1M", "-c", "read -P 7 0 1M")

    cluster.cli("snapshot", "create", "d@s")
    run("nbdcopy", port.uri(cluster.export_for("d@s")), tmp_path / "copy")
    assert_same((tmp_path / "copy").read_bytes(), b"\7" * MIB + data + bytes(7 * MIB))


def test_tls_is_shut_down_after_a_goodbye(port: Port) -> None:
    client, said = port.open(port.uri(port.named("d"))), list[str]()
    client.set_debug_callback(lambda _context, message: said.append(message))
    client.set_debug(True)
    client.shutdown()
    assert said and not [line for line in said if "non-properly terminated" in line]


def test_a_disk_takes_one_remote_connection_at_a_time(port: Port) -> None:
    first = port.open(port.uri(port.named("d")))
    assert not first.can_multi_conn()
    with pytest.raises(nbd.Error):
        port.open(port.uri(port.named("d")))
    first.pwrite(b"a" * 512, 0)
    del first
    assert port.open(port.uri(port.named("d"))).pread(512, 0) == b"a" * 512


@pytest.mark.parametrize("hangs_up", [True, False])
def test_queued_writes_land_behind_a_reader_only_if_their_client_is_there(
    cluster: Cluster, port: Port, hangs_up: bool
) -> None:
    """The writes wait for frozen nodes, so the host sends nothing that would show the close."""
    writer, nodes = port.open(port.uri(port.named("d"))), list(cluster.processes("node"))
    writer.pwrite(b"0" * 4096, 0)
    name = port.uri(cluster.attach("d", "host0", "--token"))
    # A first opening needs a commit, and so the nodes. A reconnection needs none.
    broken = port.open(name)
    with socket.socket(fileno=os.dup(broken.aio_get_fd())) as wire:
        wire.shutdown(socket.SHUT_WR)
        assert select.select([wire], [], [], PATIENCE)[0], "the host keeps that connection"
    writer.pwrite(b"0" * 4096, 0)  # Its host has no more doubt that it is there.
    cluster.freeze(*nodes)
    try:
        cookies = [writer.aio_pwrite(b"1" * MIB, block * MIB) for block in [*range(40)] * 2]
        while writer.poll(100):
            pass
        if hangs_up:
            with socket.socket(fileno=os.dup(writer.aio_get_fd())) as wire:
                wire.shutdown(socket.SHUT_RDWR)
                assert any(fcntl.ioctl(wire, termios.TIOCOUTQ, bytes(4))), "nothing is queued"
        opening = ThreadPoolExecutor().submit(port.open, name)
        if hangs_up:
            wait_until(lambda: not port.has_unread_request(), "the old connection's end")
        else:
            opening.result(PATIENCE)
    finally:
        cluster.thaw(*nodes)
    reader = opening.result(PATIENCE)
    if hangs_up:
        seen = reader.pread(32 * MIB, 0)
        assert_same(port.open(port.uri(port.named("d"))).pread(32 * MIB, 0), seen)
        return
    while writer.aio_in_flight():
        writer.poll(-1)
    assert all(map(writer.aio_command_completed, cookies))
    assert_same(reader.pread(32 * MIB, 8 * MIB), b"1" * 32 * MIB)


def test_a_write_in_pieces_goes_on_after_a_reader_has_come(cluster: Cluster, port: Port) -> None:
    cluster.create("other", "40M")
    hog = cluster.open("other")
    hog.aio_pwrite(bytes(32 * MIB), 0)  # It sends only the start, and so keeps the shared memory.
    writer = port.open(port.uri(port.named("d")))
    reader = cluster.open(cluster.attach("d", "host0", "--token"))
    cookie = writer.aio_pwrite(data := os.urandom(32 * MIB), 0)
    while not writer.aio_command_completed(cookie):
        assert writer.poll(int(PATIENCE * 1000)), "the write hangs"
    assert_same(reader.pread(len(data), 0), data)


def test_no_piece_of_a_write_lands_behind_a_reader_once_its_client_has_hung_up(
    cluster: Cluster, port: Port
) -> None:
    """To the host, a client that pauses and then hangs up is like a link that holds both up."""
    cluster.create("other", "40M")
    hog = cluster.open("other")
    hog.aio_pwrite(bytes(32 * MIB), 0)  # It sends only the start, and so keeps the shared memory.
    writer = port.open(port.uri(port.named("d")))
    reader = cluster.open(cluster.attach("d", "host0", "--token"))
    with socket.socket(fileno=os.dup(writer.aio_get_fd())) as wire:
        cluster.freeze("host0")
        try:
            writer.aio_pwrite(b"1" * 32 * MIB, 0)
            while writer.poll(100):
                pass
            queued = struct.unpack("i", fcntl.ioctl(wire, termios.TIOCOUTQ, bytes(4)))[0]
        finally:
            cluster.thaw("host0")
        assert queued > MIB // 2, "no whole piece was sent"
        wait_until(lambda: not any(fcntl.ioctl(wire, termios.TIOCOUTQ, bytes(4)))
                   and not port.has_unread_request(), "the host's reading of those pieces")
        wire.shutdown(socket.SHUT_RDWR)
    assert_same(port.open(port.uri(port.named("d"))).pread(32 * MIB, 0), bytes(32 * MIB))
    assert_same(reader.pread(32 * MIB, 0), bytes(32 * MIB))


def test_a_remote_qemu_writes_on_through_any_number_of_readers(
    strict: Cluster, clients: Clients
) -> None:
    port = Port(strict)
    vm = clients.vm(port.named("d"), port, delay=0)
    name = strict.uri(strict.attach("d", "host0", "--token"))
    for readers in (1, 1, 250):
        for _ in range(readers):
            port.open(name).shutdown()
        assert vm.does("write -P 1") and vm.does("read -P 1")


def test_a_remote_clients_disk_keeps_its_name(cluster: Cluster, port: Port) -> None:
    first = port.open(port.uri(port.named("d")))
    assert "in use on host0" in cluster.refused("disk", "rename", "d", "e")
    first.pwrite(b"a" * 512, 0)
    first.shutdown()
    cluster.cli("disk", "rename", "d", "e")
    assert port.open(port.uri(port.named("e"))).pread(512, 0) == b"a" * 512


def test_remote_vms_of_one_machine_are_told_apart_by_the_tokens_that_they_need(
    cluster: Cluster
) -> None:
    cluster.create("d", "1M")
    first, second = (cluster.attach("d", "host0", "--token") for _ in range(2))
    port = Port(cluster)
    for name, advice in (("d", "disk attach d"), (cluster.attach("d"), "--token")):
        assert advice in run(*port.qemu_io(name), "-c", "write 0 512", status=1).stderr
    idle = port.open(port.uri(first))
    idle.pwrite(b"a" * 512, 0)
    cluster.kill("host0")
    cluster.start("host0")
    with pytest.raises(nbd.Error, match="policy"):
        port.open(port.uri(second))
    run(*port.qemu_io(first), "-c", "read -P 97 0 512", "-c", "write 0 512")


def test_a_vanished_client_loses_its_disk_and_a_stopped_one_does_not(
    make_cluster: Callable[..., Cluster]
) -> None:
    # Enough that neither large read waits for the other's memory, which is the next test.
    cluster = make_cluster(host_memory="2G")
    port = Port(cluster)
    names = ["idle", "awaiting", "full"]
    for name in [*names, "taken", "d"]:
        cluster.create(name, "40M")
    gone = {name: port.open(port.uri(port.named(name))) for name in [*names, "taken"]}
    stopped = port.open(port.uri(port.named("d")))
    stopped.pwrite(data := os.urandom(32 * MIB), 0)
    cookie = stopped.aio_pread(buffer := nbd.Buffer(len(data)), 0)
    for client in gone.values():
        client.pwrite(b"a" * 512, 0)
    gone["full"].aio_pread(nbd.Buffer(32 * MIB), 0)
    time.sleep(1)
    hear_only(gone["full"], longest=0)
    hear_only(gone["idle"], longest=0)
    hear_only(gone["taken"], longest=0)
    vanish_before_a_reply(gone["awaiting"])

    time.sleep(60)
    with pytest.raises(nbd.Error):
        port.open(port.uri(port.named("awaiting")))
    time.sleep(20)
    for name in names:
        assert port.open(port.uri(port.named(name))).pread(512, 0) == b"a" * 512
    # It may only have been out of reach, so it must not come back once another has written.
    assert cluster.read("taken", 0, 512, host="host1") == b"a" * 512
    cluster.write("taken", 0, b"b" * 512, host="host1")
    with pytest.raises(nbd.Error, match="policy"):
        cluster.open(port.named("taken"), host="host1")
    with pytest.raises(nbd.Error, match="policy"):
        port.open(port.uri(port.named("taken")))
    while not stopped.aio_command_completed(cookie):
        stopped.poll(-1)
    assert_same(buffer.to_bytearray(), data)


def test_a_paused_qemu_keeps_its_connection_and_holds_nobody_up(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1)  # Another would take over if the freeze lasted too long.
    cluster.create("d", "40M")
    port = Port(cluster)
    cluster.create("other", "40M")
    cluster.write("d", 0, b"a" * (32 * MIB))
    command = port.qemu_io(port.named("d"), "reconnect-delay=0")
    with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, stderr=STDOUT, text=True) as qemu:
        try:
            assert qemu.stdin and qemu.stdout
            print("read 0 512", file=qemu.stdin, flush=True)
            assert "read 512/512" in qemu.stdout.readline()
            cluster.freeze("host0")
            print("read -P 97 0 32M", file=qemu.stdin, flush=True)
            wait_until(port.has_unread_request, "its request to arrive")
            qemu.send_signal(SIGSTOP)
            cluster.thaw("host0")
            wait_until(lambda: not port.has_unread_request(), "its request to be read")
            # It has all the memory that reads can share, so these are answered in pieces.
            cluster.write("other", 0, b"b" * (9 * MIB))
            assert_same(cluster.read("other", 0, 4 * MIB), b"b" * (4 * MIB))
            run("qemu-io", "-r", "-f", "raw", cluster.uri("other"), "-c", "read -P 98 512 8M")
            qemu.send_signal(SIGCONT)
            output = qemu.communicate(timeout=PATIENCE)[0]
        finally:
            qemu.kill()
    assert f"read {32 * MIB}/{32 * MIB}" in output and "fail" not in output


def test_nothing_is_served_without_the_key(cluster: Cluster, port: Port, tmp_path: Path) -> None:
    name = port.named("d")  # Or it would be refused with any key.
    cluster.cli("disk", "detach", "d")
    clear = f"nbd://127.0.0.1:{port.number}"
    assert "TLS" in run("qemu-io", "-f", "raw", f"{clear}/{name}", "-c", "quit", status=1).stderr
    run("nbdinfo", "--list", clear, status=1)
    clusters_key = (cluster.dir / "cluster.key").read_text().strip()
    for user, key in (("desks", os.urandom(32).hex()), ("millpond-cluster", clusters_key)):
        (tmp_path / "wrong").write_text(f"{user}:{key}\n")
        with pytest.raises(nbd.Error):
            port.open(port.uri(name, tmp_path / "wrong", user))
    assert cluster.owner("d") is None
    assert port.open(port.uri(name)).pread(512, 0) == bytes(512)


def test_a_host_refuses_an_unfit_key(cluster: Cluster, port: Port) -> None:
    cluster.kill("host0")
    start = ["host", "--name", "host0"]
    port.key.write_text("desks:" + (cluster.dir / "cluster.key").read_text())
    assert "the cluster's own key" in cluster.refused(*start)
    port.key.write_text("desks:1234\n")
    assert "64 hexadecimal digits" in cluster.refused(*start)
    port.key.chmod(0o644)
    assert "chmod 600" in cluster.refused(*start)
