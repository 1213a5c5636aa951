"""VMs that a host cannot know by their processes."""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import pytest

from clients import Clients, Port, Proxy, is_removable, remake_snapshot
from cluster import PATIENCE, Cluster, run, wait_until

ONE_CONNECTION = "takes one at a time"


class Unmet(Exception):
    """Only this counts as an expected failure, so a broken set-up does not."""


@pytest.fixture
def token(strict: Cluster) -> str:
    return strict.attach("d", "host0", "--token")


class StalledWrite:
    """A VM's write of ones that is stuck in a tunnel, which the VM has given up for a new one."""

    def __init__(self, clients: Clients, export: str, delay: int) -> None:
        relay = clients.relay()
        self.tunnel = clients.socat("far", relay)
        near = clients.socat("near", self.tunnel)
        self.vm = clients.vm(export, near, delay=delay)
        assert self.vm.does("write -P 0")
        self.tunnel.process.send_signal(SIGSTOP)
        sent = near.bytes_sent()
        self.resent = ThreadPoolExecutor().submit(self.vm.does, "write -P 1")
        wait_until(lambda: near.bytes_sent() > sent + 4096, "the write to enter the tunnel")
        near.process.send_signal(SIGSTOP)
        clients.socat("near", relay, forks=True)
        near.kill()

    def deliver(self) -> None:
        self.tunnel.process.send_signal(SIGCONT)
        self.tunnel.process.wait(PATIENCE)


@pytest.mark.parametrize("flag", ["--qemu", "--token"])
def test_no_write_overtakes_one_that_is_stuck_in_a_tunnel(
    strict: Cluster, clients: Clients, flag: str
) -> None:
    stalled = StalledWrite(clients, strict.attach("d", "host0", flag), delay=4)
    overtaken = stalled.resent.result() and stalled.vm.does("write -P 2")
    stalled.deliver()
    stalled.vm.kill()
    wait_until(lambda: not strict.json("disk", "info", "d")["connected"], "the disconnection")
    assert strict.read("d")[0] in ([2] if overtaken else [0, 1])
    assert not overtaken


@pytest.mark.parametrize("flag", ["--qemu", "--token"])
def test_a_tunnel_that_was_disconnected_delivers_nothing(
    strict: Cluster, clients: Clients, flag: str
) -> None:
    stalled = StalledWrite(clients, strict.attach("d", "host0", flag), delay=60)
    with pytest.raises(TimeoutError):
        stalled.resent.result(timeout=3)
    strict.cli("disk", "disconnect", "d")
    assert stalled.resent.result() and stalled.vm.does("write -P 2")
    stalled.deliver()
    assert stalled.vm.does("read -P 2")


def test_a_plain_name_does_not_open_behind_an_unknown_proxy(clients: Clients) -> None:
    assert "disk attach d" in clients.vm("d", clients.relay()).refusal


@pytest.mark.parametrize("names", ["one", "two"])
def test_of_two_vms_behind_an_unknown_proxy_only_one_writes(
    strict: Cluster, clients: Clients, names: str
) -> None:
    exports = [strict.attach("d", "host0", "--qemu") for _ in range(2)]
    relay = clients.relay()
    first, second = clients.vm(exports[0], relay), clients.vm(exports[names == "two"], relay)
    assert first.does("write -P 1")
    assert not second.does("write -P 2")
    assert first.does("read -P 1") and first.does("write -P 3")


def test_a_vm_whose_unknown_proxy_restarted_stays_out_of_the_next_disk_of_its_name(
    strict: Cluster, clients: Clients
) -> None:
    relay = clients.relay()
    vm = clients.vm(strict.attach("d", "host0", "--qemu"), relay)
    assert vm.does("write -P 1")
    relay.kill()
    assert is_removable(strict)
    strict.create("d", "1M")
    clients.relay()
    assert not vm.does("write -P 2")
    assert strict.read("d", 0, 4096) == bytes(4096)


def test_a_known_proxy_gets_no_tools_name(strict: Cluster, clients: Clients) -> None:
    assert "--token" in clients.vm(strict.attach("d"), clients.socat()).refusal


def test_a_reader_behind_a_proxy_keeps_its_snapshot_through_a_restart(
    strict: Cluster, clients: Clients
) -> None:
    strict.cli("snapshot", "create", "d@s")
    reader = clients.vm(strict.attach("d@s"), clients.socat(forks=True), delay=60, read_only=True)
    assert reader.does("read -P 0")
    strict.restart_host()
    assert "a client behind socat, which may reconnect" in strict.refused("snapshot", "rm", "d@s")
    assert reader.does("read -P 0")
    reader.quit()
    wait_until(lambda: strict.cli("snapshot", "rm", "d@s", status=None).returncode == 0, "its end")


@pytest.mark.xfail(
    strict=True, raises=Unmet, reason="known issue 21: it looks like a drive that is reconnecting"
)
def test_a_reader_that_closes_its_snapshot_after_a_restart_lets_go(
    strict: Cluster, clients: Clients
) -> None:
    strict.cli("snapshot", "create", "d@s")
    reader = clients.vm(strict.attach("d@s"), delay=60, read_only=True)
    assert reader.does("read -P 0")
    strict.restart_host()
    reader.close()
    if "may reconnect" in strict.cli("snapshot", "rm", "d@s", status=None).stderr:
        raise Unmet


def test_a_process_that_vms_share_gets_no_tools_name(strict: Cluster) -> None:
    drive = (f"driver=nbd,node-name=d,server.type=unix,server.path={strict.socket()},"
             f"export={strict.attach('d')}")
    assert "--token" in run("qemu-storage-daemon", "--blockdev", drive, status=1).stderr


@pytest.fixture(params=["socat", "relay", "tcp"])
def way(request: pytest.FixtureRequest, strict: Cluster, clients: Clients) -> Proxy | Port:
    """For any number of clients that are out of the host's sight."""
    ways = {"socat": lambda: clients.socat(forks=True), "relay": clients.relay}
    return ways.get(request.param, lambda: Port(strict))()


def test_of_two_vms_with_one_token_only_one_writes(
    clients: Clients, token: str, way: Proxy | Port
) -> None:
    first = clients.vm(token, way, delay=20)
    assert first.does("write -P 1")
    second = clients.vm(token, way)
    assert not second.does("write -P 2")
    assert ONE_CONNECTION in second.refusal
    assert first.does("read -P 1") and first.does("write -P 3")


def test_a_tool_with_a_vms_token_neither_cuts_it_off_nor_frees_its_disk(
    strict: Cluster, clients: Clients, token: str, way: Proxy | Port
) -> None:
    vm = clients.vm(token, way, delay=0)
    assert vm.does("write -P 1")
    script = ["/usr/bin/python3", "-m", "nbd", "-u", strict.uri(token)]
    tool = run(*script, "-c", "h.flush(); h.shutdown()", status=None)
    assert "in use" in strict.refused("disk", "rm", "d")
    assert vm.does("read -P 1") and vm.does("write -P 2")
    assert "server policy" in tool.stderr


def test_a_snapshot_opens_out_of_sight_only_by_a_name_that_cannot_be_swapped(
    strict: Cluster, clients: Clients, way: Proxy | Port
) -> None:
    strict.cli("snapshot", "create", "d@s")
    plain, printed = (
        clients.vm(name, way, read_only=True) for name in ("d@s", strict.attach("d@s"))
    )
    assert printed.does("read -P 0")
    strict.restart_host()
    remake_snapshot(strict)
    assert not plain.does("read") and not printed.does("read")
    assert "disk attach d@s" in plain.refusal


def test_of_two_qemus_that_follow_a_proxy_the_loser_never_writes(
    strict: Cluster, clients: Clients, token: str
) -> None:
    proxy = clients.socat()
    gone = clients.vm(token, proxy)
    assert gone.does("write -P 1")
    gone.kill()
    winner, loser = clients.vm(token), clients.vm(token, delay=5)
    assert winner.does("write -P 2") and not loser.does("write -P 3")
    winner.quit()
    strict.restart_host()
    assert not loser.does("write -P 3")
    assert ONE_CONNECTION in loser.refusal
    assert strict.read("d")[0] == 2


def test_vms_behind_a_proxy_are_told_apart_by_their_tokens(
    strict: Cluster, clients: Clients, token: str
) -> None:
    proxy = clients.socat(forks=True)
    old = clients.vm(token, proxy)
    assert old.does("write -P 1")
    attached = strict.cli("disk", "attach", "d", "--token")
    assert "only reads" in attached.stderr
    run("nbdinfo", "--is", "read-only", attached.stdout.strip())
    assert "denied" in clients.vm(strict.attach("d", "host0", "--token"), proxy).refusal
    reader = clients.vm(strict.attach("d", "host0", "--token"), proxy, read_only=True)
    assert reader.does("read -P 1")
    new = clients.vm(strict.attach("d", "host0", "--token", "--force"), proxy)
    assert not old.does("write -P 2")
    assert new.does("read -P 1") and new.does("write -P 3")


def test_an_attachment_outlasts_its_proxy(strict: Cluster, clients: Clients, token: str) -> None:
    proxy = clients.socat(called="tunnel")
    vm = clients.vm(token, proxy, delay=20)
    assert vm.does("write -P 1")
    proxy.kill()
    assert not is_removable(strict)
    clients.socat(called="tunnel")
    assert vm.does("read -P 1")
    vm.close()
    assert is_removable(strict)


def test_an_attachment_outlasts_a_proxy_before_the_tcp_port(
    strict: Cluster, clients: Clients, token: str
) -> None:
    port = Port(strict)
    proxy = clients.socat(to=port)
    client = port.open(f"nbds+unix://desks@/{token}?socket={proxy.path}&tls-psk-file={port.key}")
    client.pwrite(bytes(512), 0)
    proxy.kill()
    assert not is_removable(strict)


def test_a_tool_leaves_its_disk_to_a_remote_vm_that_is_away(strict: Cluster, token: str) -> None:
    port = Port(strict)
    vm = port.open(port.uri(token))
    vm.pwrite(b"1" * 512, 0)
    del vm
    assert not is_removable(strict)
    for host in ("host0", "host1"):
        run("qemu-img", "info", strict.uri(token, host), status=1)
    qemu_io = ["qemu-io", "-f", "raw", strict.uri(strict.attach("d")), "-c"]
    run(*qemu_io, "write 0 512", status=1)
    run(*qemu_io, "read 0 512")
    assert "in use" in strict.refused("disk", "attach", "d", "--host", "host1")
    assert not is_removable(strict)
    assert port.open(port.uri(token)).pread(512, 0) == b"1" * 512


@pytest.mark.xfail(
    strict=True, raises=Unmet, reason="known issue 19: it looks like a VM whose proxy restarts"
)
def test_a_client_that_is_killed_out_of_sight_lets_go(
    strict: Cluster, clients: Clients, token: str, way: Proxy | Port
) -> None:
    vm = clients.vm(token, way)
    assert vm.does("write -P 1")
    vm.kill()
    if not is_removable(strict):
        raise Unmet


def test_a_client_with_a_token_that_exits_unseen_lets_go(
    strict: Cluster, clients: Clients, token: str
) -> None:
    vm = clients.vm(token)
    assert vm.does("write -P 1")
    strict.restart_host()
    vm.kill()
    assert is_removable(strict)


def test_a_process_that_hidepid_hides_comes_in_with_a_token(cluster: Cluster) -> None:
    cluster.create("d", "1M")
    export = cluster.attach("d", "host0", "--token")
    if run("unshare", "--mount", "true", status=None).returncode != 0:
        pytest.skip("only root may give the host a /proc of its own")
    hide = ('mount -t proc -o hidepid=2 proc /proc && '
            'exec setpriv --regid=65534 --clear-groups --bounding-set=-sys_ptrace "$@"')
    cluster.kill("host0")
    run("unshare", "--mount", "sh", "-c", hide, "sh", cluster.program, "dev", "start", cluster.dir,
        "host0", env=cluster.env)
    write = ["qemu-io", "-f", "raw", "-c", "write 0 512"]
    assert "has no attachment" in run(*write, cluster.bare_uri("d"), status=1).stderr
    run(*write, cluster.uri(export))
