"""Schedules that freeze guests, under the real libvirt. These guests have no agent, so a script in
the place of `virsh` answers for one, and passes all else on."""

import contextlib
import itertools
import re
from pathlib import Path
from typing import Any, Iterator

import pytest
import test_libvirt
from cluster import Cluster, wait_until
from libvirt_machine import Machine, create_guest, device_xml, domain_xml
from test_libvirt import Machines
from test_schedules import only_schedule, restart_ahead

shared_site = test_libvirt.shared_site
shared_cluster = test_libvirt.shared_cluster
machines = test_libvirt.machines
vm = test_libvirt.vm

# Each line of its log has the count of the disk's snapshots. It hangs while there is a file `hang`.
AGENT = """#!/bin/sh
case "$2" in domfsfreeze | domfsthaw) ;; *) exec /usr/bin/virsh "$@" ;; esac
echo "$2 $(millpond snapshot ls {disk} | grep -c cold-)" >> {folder}/agent.log
while [ "$2" = domfsfreeze ] && [ -e {folder}/hang ]; do sleep 0.1; done
"""
GATHERING_AGENT = """#!/bin/sh
[ "$2" = domfsthaw ] || exec /usr/bin/virsh "$@"
echo "$3" >> {folder}/agent.log
until [ "$(wc -l < {folder}/agent.log)" -ge {count} ]; do sleep 0.1; done
"""


class Runs:
    minutes = 0

    def __init__(self, cluster: Cluster, disk: str, folder: Path) -> None:
        self.cluster, self.disk, self.folder = cluster, disk, folder

    def give_agent(self, machine: Machine) -> None:
        (machine.root / "virsh").write_text(AGENT.format(disk=self.disk, folder=self.folder))
        (machine.root / "virsh").chmod(0o755)

    def agent_log(self) -> list[str]:
        log = self.folder / "agent.log"
        return log.read_text().splitlines() if log.exists() else []

    def begin(self) -> None:
        self.due = only_schedule(self.cluster)["next_run"]
        Runs.minutes += 7 * 24 * 60
        restart_ahead(self.cluster, "manager0", Runs.minutes)

    def end(self) -> Any:
        wait_until(lambda: only_schedule(self.cluster)["next_run"] > self.due, "the run")
        wait_until(lambda: not only_schedule(self.cluster)["last_run"]["failures"], "its retry")
        return only_schedule(self.cluster)["last_run"]


@pytest.fixture
def runs(shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path) -> Iterator[Runs]:
    shared_cluster.cli("schedule", "create", "cold", "--keep-weekly=9", "--freeze")
    # Here both services see both hosts as their machine's, and either would take an order.
    machines[1].stop_service()
    yield Runs(shared_cluster, vm, tmp_path)
    machines[1].stop_service()
    machines[1].start_service()
    shared_cluster.cli("schedule", "rm", "cold")
    for machine in machines:
        (machine.root / "virsh").unlink(missing_ok=True)


def is_marked(machine: Machine) -> bool:
    return "urn:millpond:freeze" in machine.virsh("dumpxml", "vm")


def test_the_snapshot_is_taken_while_the_guest_is_frozen_or_status_says_that_it_was_not(
    shared_cluster: Cluster, machines: Machines, runs: Runs
) -> None:
    def warnings() -> list[str]:
        return [p["why"] for p in shared_cluster.status()["problems"] if "freeze" in p["what"]]

    runs.begin()
    assert runs.end()["unfrozen_disks"] == 2
    assert "agent is not configured" in wait_until(warnings, "a warning")[0]
    assert not is_marked(machines[0])

    runs.give_agent(machines[0])
    runs.begin()
    assert runs.end()["unfrozen_disks"] == 0
    wait_until(lambda: not is_marked(machines[0]) and not warnings(), "the thaw")
    assert runs.agent_log() == ["domfsfreeze 1", "domfsthaw 2"]


@contextlib.contextmanager
def more_guests(runs: Runs, machine: Machine, image: str, count: int) -> Iterator[list[str]]:
    names = [f"{image}{number}" for number in range(count)]
    create_guest(runs.cluster, image, runs.folder)
    runs.cluster.cli("snapshot", "create", f"{image}@new")
    try:
        for name in names:
            runs.cluster.cli("clone", f"{image}@new", name)
            xml = domain_xml(device_xml(runs.cluster, name)).replace(">vm<", f">{name}<")
            (runs.folder / "more.xml").write_text(re.sub("<uuid>.*</uuid>", "", xml))
            machine.virsh("create", "--paused", runs.folder / "more.xml")
        yield names
    finally:
        for name in names:
            machine.virsh("destroy", name, status=None)


def test_guests_that_are_slow_to_freeze_leave_libvirt_most_of_its_workers(
    machines: Machines, runs: Runs
) -> None:
    a = machines[0]
    with more_guests(runs, a, "slow", 9):
        runs.give_agent(a)
        (hang := runs.folder / "hang").touch()
        runs.begin()
        wait_until(lambda: len(runs.agent_log()) >= 8, "the first freezes")
        hang.unlink()
        assert runs.end()["unfrozen_disks"] == 0
        wait_until(lambda: len(runs.agent_log()) == 2 * 10, "the thaws")
        steps = [1 if line.startswith("domfsfreeze") else -1 for line in runs.agent_log()]
        assert max(itertools.accumulate(steps)) == 8


def test_no_late_thaw_waits_for_the_hung_agents_of_the_services_last_run(
    machines: Machines, runs: Runs
) -> None:
    a = machines[0]
    # No thaw is answered until all have begun.
    (a.root / "virsh").write_text(GATHERING_AGENT.format(folder=runs.folder, count=8))
    (a.root / "virsh").chmod(0o755)
    with more_guests(runs, a, "left", 8) as names, a.frozen_service():
        for name in names:
            mark = ("--live", "--key", "freeze", "--set", "<frozen/>")
            a.virsh("metadata", name, "urn:millpond:freeze", *mark)
        a.millpond("libvirt", "thaw")
        assert [name for name in names if "urn:millpond:freeze" in a.virsh("dumpxml", name)] == []


@pytest.mark.parametrize("lost", ["manager", "service", "service and machine"])
def test_a_guest_is_thawed_whoever_is_lost_while_it_is_frozen(
    shared_cluster: Cluster, machines: Machines, runs: Runs, lost: str
) -> None:
    a, b = machines
    last = b if lost == "service and machine" else a
    runs.give_agent(a)
    runs.give_agent(b)
    (hang := runs.folder / "hang").touch()
    runs.begin()
    wait_until(runs.agent_log, "the freeze")
    if lost == "manager":
        shared_cluster.kill("manager0")
    elif lost == "service":
        a.stop_service()
        a.millpond("libvirt", "thaw")
        assert not is_marked(a)
        a.start_service()
    else:
        a.stop_service()
        b.start_service()
        a.migrate(b)
        a.start_service()
    hang.unlink()
    wait_until(lambda: not is_marked(last), "the thaw")
    assert runs.agent_log()[-1].startswith("domfsthaw")
    restart_ahead(shared_cluster, "manager0", Runs.minutes)
    runs.end()
