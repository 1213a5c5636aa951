"""Who gets a disk on a host's own socket, and who keeps it."""

from __future__ import annotations

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import nbd
import pytest

from clients import Clients, Port, Qemu, is_removable, remake_snapshot
from cluster import Cluster, run, wait_until

NO_ATTACHMENT = "has no attachment"


def for_vm(cluster: Cluster, host: str = "host0", disk: str = "d") -> str:
    return cluster.attach(disk, host, "--qemu")


def refusal(cluster: Cluster, export: str, host: str = "host0") -> str:
    return run("qemu-img", "info", cluster.bare_uri(export, host), status=1).stderr


def test_a_vm_opens_no_disk_but_its_own(strict: Cluster, clients: Clients) -> None:
    strict.create("other", "1M")
    strict.cli("snapshot", "create", "other@s")
    own = for_vm(strict)
    vm = clients.vm(own)
    assert vm.does("write -P 1")
    token = own.removeprefix("d")
    for name in ("other", "other@s", f"other{token}", "missing", f"missing{token}"):
        vm.add(name, strict.socket(), "second", read_only=True)
        assert NO_ATTACHMENT in vm.refusal
    assert strict.owner("other") is None


def test_a_name_is_for_one_host(strict: Cluster, clients: Clients) -> None:
    name = for_vm(strict)
    assert NO_ATTACHMENT in clients.vm(name, "host1").refusal
    assert clients.vm(name).does("write -P 1")


def test_list_and_info_show_nothing_that_would_not_open(strict: Cluster) -> None:
    strict.cli("snapshot", "create", "d@s")
    names = [strict.attach("d"), strict.attach("d@s")]
    client, listed = nbd.NBD(), list[str]()
    client.set_opt_mode(True)
    client.connect_unix(strict.socket())
    client.opt_list(lambda name, _description: listed.append(name))
    assert listed == []
    errors = set()
    for name in ("d", "d@s", "missing", "missing@s"):
        client.set_export_name(name)
        with pytest.raises(nbd.Error) as caught:
            client.opt_info()
        errors.add(caught.value.errnum)
    assert len(errors) == 1
    for name in names:
        client.set_export_name(name)
        client.opt_info()
        assert client.get_size() == 1 << 20


@pytest.mark.parametrize("flags, many", [
    ([], False), (["--multi-conn"], True), (["--qemu"], False), (["--token"], False)])
def test_info_and_go_agree(strict: Cluster, flags: list[str], many: bool) -> None:
    client = nbd.NBD()
    client.set_opt_mode(True)
    client.connect_uri(strict.uri(strict.attach("d", "host0", *flags)))
    for ask in (client.opt_info, client.opt_go):
        ask()
        assert (client.can_multi_conn(), client.is_read_only()) == (many, False)


def test_a_vm_that_is_started_twice_is_refused(strict: Cluster, clients: Clients) -> None:
    name, spare = for_vm(strict), for_vm(strict)
    first = clients.vm(name)
    holder = f"(pid {first.pid})"
    assert holder in clients.vm(name).refusal
    assert NO_ATTACHMENT in clients.vm(spare).refusal
    for host in ("host0", "host1"):
        assert holder in strict.refused("disk", "attach", "d", "--qemu", "--host", host)
    assert first.does("write -P 1")
    first.kill()
    assert NO_ATTACHMENT in clients.vm(name).refusal
    assert clients.vm(for_vm(strict, "host1"), "host1").does("read -P 1")


def test_qemu_gets_all_of_its_disks_or_none(strict: Cluster) -> None:
    for command in (["attach", "--host", "host0"], ["migrate", "--to", "host1"]):
        result = strict.cli("disk", *command, "absent", "d", "--qemu", status=3)
        assert result.stdout == "" and "absent" in result.stderr


def test_two_drives_of_one_process_do_not_write_in_turn(strict: Cluster, clients: Clients) -> None:
    name = for_vm(strict)
    vm = clients.vm(name)
    assert vm.does("write -P 1")
    vm.add(name, strict.socket(), "second")
    assert not vm.does("write -P 2", drive="second")
    assert "takes one at a time" in vm.refusal
    assert vm.does("read -P 1")


def test_an_idle_vm_keeps_its_disk_through_a_restart_and_a_failover(
    strict: Cluster, clients: Clients
) -> None:
    strict.cli("disk", "rename", "d", "golden")
    strict.cli("snapshot", "create", "golden@v1")
    strict.cli("clone", "golden@v1", "d")
    name = for_vm(strict)
    vm = clients.vm(name, delay=60)
    assert vm.does("write -P 1")
    holder = f"qemu-system-x86 (pid {vm.pid})"
    assert f"{holder} on host0, connected" in strict.cli("disk", "ls").stdout
    strict.restart_host()
    assert holder in strict.refused("disk", "rm", "d")
    strict.kill("host0")
    wait_until(lambda: strict.owner("d") == "host1", "the failover")
    strict.start("host0")
    strict.wait_for_member("host0", up=True)

    for command in (["rm"], ["detach"], ["reset"], ["attach", "--host=host1"],
                    ["attach", "--qemu"]):
        assert holder in strict.refused("disk", *command, "d")
    assert holder in clients.vm(name).refusal
    info = strict.json("disk", "info", "d")
    assert not info["connected"]
    assert [(one["pid"], one["kind"], one["role"]) for one in info["clients"]] == [
        (vm.pid, "vm", "writer")
    ]

    tool = clients.vm(strict.attach("d"))
    assert tool.does("read -P 1") and not tool.does("write -P 2")
    assert vm.does("read -P 1") and vm.does("write -P 3")
    vm.kill()
    assert not tool.does("write -P 2")
    tool.kill()
    strict.cli("disk", "rm", "d")


@pytest.mark.parametrize("away", ["manager0", "etcd0"])
def test_with_no_metadata_only_an_active_client_gets_in(
    strict: Cluster, clients: Clients, away: str
) -> None:
    vm = clients.vm(for_vm(strict), delay=60)
    assert vm.does("write -P 1")
    unopened = strict.attach("d")
    strict.cli("disk", "disconnect", "d")
    strict.kill(away)
    assert vm.does("read -P 1") and vm.does("write -P 2")
    assert "no manager or etcd answers" in refusal(strict, unopened)
    strict.start(away)
    strict.wait_for_health("ok")
    assert strict.read(unopened)[0] == 2


def test_a_vm_waits_for_a_host_that_restarts_with_no_metadata(
    strict: Cluster, clients: Clients
) -> None:
    vm = clients.vm(for_vm(strict), delay=120)
    assert vm.does("write -P 1")
    strict.kill("etcd0", "host0")
    with ThreadPoolExecutor() as pool:
        read = pool.submit(vm.does, "read -P 1")
        started = pool.submit(strict.start, "host0")
        with pytest.raises(TimeoutError):
            read.result(timeout=3)
        strict.start("etcd0")
        started.result()
        assert read.result()
    assert vm.does("write -P 2")


def test_disconnect_closes_connections_and_ends_no_attachment(
    strict: Cluster, clients: Clients
) -> None:
    vm = clients.vm(for_vm(strict), delay=60)
    assert vm.does("write -P 1")
    tool = strict.open(strict.attach("d"))
    vm.process.send_signal(SIGSTOP)
    strict.cli("disk", "disconnect", "d")
    assert not strict.json("disk", "info", "d")["connected"]
    with pytest.raises(nbd.Error):
        tool.pread(512, 0)
    assert f"pid {vm.pid}" in strict.refused("disk", "rm", "d")
    vm.process.send_signal(SIGCONT)
    assert vm.does("read -P 1") and vm.does("write -P 2")
    strict.create("unused", "1M")
    strict.cli("disk", "disconnect", "unused")
    assert "no disk named" in strict.refused("disk", "disconnect", "missing")


@pytest.mark.parametrize("command", [
    ["detach", "d", "--force"],
    ["attach", "d", "--force", "--host", "host0"],
    ["attach", "d", "--force", "--host", "host1"],
    ["reset", "d", "--force", "--to", "d@s"],
], ids=["detach", "attach here", "attach elsewhere", "reset"])
def test_a_vm_whose_disk_was_taken_stays_out_and_keeps_nobody_out(
    strict: Cluster, clients: Clients, command: list[str]
) -> None:
    strict.cli("snapshot", "create", "d@s")
    old = clients.vm(for_vm(strict))
    assert old.does("write -P 0")
    strict.cli("disk", *command)
    assert not old.does("write -P 2")
    new = clients.vm(for_vm(strict))
    assert new.does("read -P 0") and new.does("write -P 3")


def test_an_old_vm_stays_out_of_a_new_disk_of_the_same_name(
    strict: Cluster, clients: Clients
) -> None:
    old = clients.vm(for_vm(strict))
    assert old.does("write -P 1")
    strict.cli("disk", "detach", "d", "--force")
    strict.cli("disk", "rm", "d")
    strict.create("d", "1M")
    name = for_vm(strict)
    assert not old.does("write -P 2")
    new = clients.vm(name)
    assert new.does("read -P 0") and new.does("write -P 3")


def test_a_vm_starts_where_it_once_migrated_from(strict: Cluster, clients: Clients) -> None:
    source = clients.vm(for_vm(strict))
    assert source.does("write -P 1")
    [next_one] = strict.json("disk", "migrate", "d", "--to", "host1")
    assert clients.vm(next_one["export"], "host1").does("write -P 2")
    source.kill()
    strict.kill("host1")
    again = clients.vm(for_vm(strict))
    assert again.does("read -P 2") and again.does("write -P 3")


def test_a_newcomer_on_the_destination_does_not_take_a_migrating_disk(
    strict: Cluster, clients: Clients
) -> None:
    name = for_vm(strict)
    source = clients.vm(name)
    assert source.does("write -P 1")
    strict.cli("disk", "migrate", "d", "--to", "host1")
    for export in ("d", name):
        assert not clients.vm(export, "host1").does("write -P 2")
    for flags in ([], ["--qemu"], ["--token"]):
        assert f"pid {source.pid}" in strict.refused("disk", "attach", "d", "--host=host1", *flags)
    assert source.does("read -P 1") and source.does("write -P 3")


UNSEEN = pytest.mark.xfail(strict=True, reason="known issue 20: it looks like an idle VM")


@pytest.mark.parametrize("delay", [20, pytest.param(0, marks=UNSEEN)])
def test_a_vm_that_closes_its_disk_after_a_restart_lets_go(
    strict: Cluster, clients: Clients, delay: int
) -> None:
    vm = clients.vm(for_vm(strict), delay=delay)
    assert vm.does("write -P 1")
    strict.restart_host()
    vm.close()
    strict.cli("disk", "rm", "d")


@pytest.mark.xfail(
    strict=True, raises=subprocess.TimeoutExpired, reason="known issue 39: its last flush waits"
)
def test_a_migrations_source_quits_after_its_hosts_restart(
    strict: Cluster, clients: Clients
) -> None:
    source = clients.vm(for_vm(strict), delay=3600)
    assert source.does("write -P 1")
    [next_one] = strict.json("disk", "migrate", "d", "--to", "host1")
    assert clients.vm(next_one["export"], "host1").does("write -P 2")
    strict.restart_host()
    source.process.terminate()
    source.process.wait(3)


@pytest.mark.parametrize("flag, added", [
    ("--qemu", "after"), ("--multi-conn", "before"), ("--multi-conn", "after")])
def test_a_vm_that_closes_a_second_drive_after_a_restart_keeps_the_disk(
    strict: Cluster, clients: Clients, flag: str, added: str
) -> None:
    name = strict.attach("d", "host0", flag)
    vm = clients.vm(name, delay=20)
    if added == "before":
        vm.add(name, strict.socket(), "second", delay=20)
    strict.restart_host()
    if added == "after":
        vm.add(name, strict.socket(), "second", delay=20)
    vm.close("second")
    assert f"pid {vm.pid}" in strict.refused("disk", "rm", "d")
    vm.close()
    strict.cli("disk", "rm", "d")


def test_a_qemu_lets_go_though_it_has_renamed_its_process(
    strict: Cluster, clients: Clients
) -> None:
    vm = clients.keep(Qemu("-M", "none", "-name", "guest=desk,process=desk"))
    vm.add(for_vm(strict), strict.socket())
    assert vm.does("write -P 1")
    vm.kill()
    assert is_removable(strict)


def test_a_printed_snapshot_name_is_not_swapped_under_its_reader(
    strict: Cluster, clients: Clients
) -> None:
    strict.cli("snapshot", "create", "d@s")
    reader = clients.vm(strict.attach("d@s"), read_only=True)
    assert reader.does("read -P 0")
    strict.restart_host()
    remake_snapshot(strict)
    assert not reader.does("read")
    assert clients.vm(strict.attach("d@s"), read_only=True).does("read -P 1")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may be another user")
@pytest.mark.parametrize("flags", [[], ["--token"]], ids=["tool", "token"])
def test_a_name_is_for_the_user_who_first_opens_it(strict: Cluster, flags: list[str]) -> None:
    # The capability stands in for the socket's group, and for the folders above it.
    other_user = ["setpriv", "--reuid=65534", "--inh-caps=+dac_override",
                  "--ambient-caps=+dac_override"]

    def write(name: str) -> list[str]:
        return ["qemu-io", "-f", "raw", "-c", "write 0 512", strict.uri(name)]

    name = strict.attach("d", "host0", *flags)
    run(*write(name))
    assert "first opened by the user 0" in run(*other_user, *write(name), status=1).stderr
    run(*write(name))
    name = strict.attach("d", "host0", *flags)
    run(*other_user, *write(name))
    assert "first opened by the user 65534" in run(*write(name), status=1).stderr


def test_a_name_is_for_tcp_or_for_the_socket(strict: Cluster, clients: Clients) -> None:
    port = Port(strict)
    for flags in ([], ["--qemu"]):
        assert "--token" in clients.vm(strict.attach("d", "host0", *flags), port).refusal
    for first, second, said in ((port, "host0", "over TCP"), ("host0", port, "by the user")):
        name = strict.attach("d", "host0", "--token")
        vm = clients.vm(name, first)
        assert vm.does("write -P 1")
        vm.quit()
        assert f"first opened {said}" in clients.vm(name, second).refusal
