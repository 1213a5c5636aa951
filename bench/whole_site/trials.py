"""What is done to the site. Each trial gives rows of the table. Only a lost rack stays lost."""

from __future__ import annotations

import json
import random
import re
import signal
import statistics
import time
from collections import Counter
from typing import Callable, Iterator

from .desktops import Desktops
from .platform import Platform
from .servers import Server, Site, kill, send

Rows = Iterator[tuple[str, str]]

RATE = 0.15  # requests a second, of each desktop
RATE_THAT_KEEPS_A_TAIL = 2  # a long one is destaged after 5 s with no write
# Hosts make their idle connections one by one.
SECONDS_TO_CONNECT_TO_A_NODE = 0.45
PATIENCE = 45
FIRST_CHOICES = re.compile(r"its disks move to the logs of \W+(\w+)\W+(\w+)")


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Counts:
    """How far some servers' metrics have risen. Seconds are counted in milliseconds."""

    def __init__(self, servers: list[Server]) -> None:
        self._before = {server: server.counters() for server in servers}
        self.rises: dict[Server, Counter[tuple[str, str]]] = {}

    def read(self) -> Counts:
        self.rises = {server: server.counters() - then for server, then in self._before.items()}
        return self

    def by_server(self, metric: str) -> dict[Server, int]:
        return {server: sum(count for (name, _), count in rise.items() if name == metric)
                for server, rise in self.rises.items()}

    def by_label(self, metric: str) -> Counter[str]:
        total: Counter[str] = Counter()
        for rise in self.rises.values():
            total.update({label: count for (name, label), count in rise.items() if name == metric})
        return total

    def epochs(self) -> list[int]:
        return [rise["event_count_total", "disk.epoch_replaced"] for rise in self.rises.values()]


def opening(site: Site, desktops: Desktops) -> Rows:
    time.sleep(SECONDS_TO_CONNECT_TO_A_NODE * len(site.all("node")))
    connections, began = site.connections_to_nodes(), now()
    desktops.start(desktops.host_of)
    yield "Opening all disks: seconds", f"{desktops.await_served() - began:.1f}"
    yield "  new connections to nodes", str(site.connections_to_nodes() - connections)
    desktops.set_rate(desktops.host_of, RATE)


def status(site: Site, desktops: Desktops) -> Rows:
    desktops.set_rate(desktops.host_of, 0)
    time.sleep(1)
    connections = site.connections_to_nodes()
    health = json.loads(site.cli("status", "--json"))["health"]
    made = site.connections_to_nodes() - connections
    yield f"One `status`, which says {health}: new connections", str(made)
    desktops.set_rate(desktops.host_of, RATE)


def join(site: Site, _: Desktops) -> Rows:
    counts = Counts(site.all("host"))
    site.start([site.add_host()])
    time.sleep(5)
    yield "A host joins: others that change logs", str(sum(map(bool, counts.read().epochs())))


def rebuild(site: Site, desktops: Desktops) -> Rows:
    counts, node = Counts(site.all("host")), site.all("node")[1]
    desktops.reports()
    kill([node])
    time.sleep(7)
    longest = max(report["longest_wait"] for report in desktops.reports())
    needed = sum(counts.read().epochs())
    for manager in site.all("manager"):
        manager.news()
    site.await_quiet_managers("all data in the pool has", 4)
    replaced = sum(counts.read().epochs())
    yield "A node dies: longest wait, ms", f"{longest * 1000:.0f}"
    yield f"  epochs through its rebuild, over the first {needed}", f"{replaced / needed:.2f}"
    site.start([node])


def comeback(site: Site, _: Desktops) -> Rows:
    """A rack's nodes die, and start again once their hosts have left them."""
    hosts, nodes = site.all("host"), [each for each in site.rack(0) if each.role == "node"]
    names, chosen = {node.name for node in nodes}, {}
    kill(nodes)
    time.sleep(7)
    began = now()
    site.start(nodes)
    share, changed = 0.0, began
    while now() < changed + PATIENCE:
        time.sleep(1)
        chosen.update({host: set(logs) for host in hosts
                       for logs in FIRST_CHOICES.findall(host.news())})
        before, share = share, sum(len(logs & names) for logs in chosen.values()) / len(hosts) / 2
        changed = changed if share == before else now()
    yield "A rack's nodes return: their part of hosts' first choices", f"{share:.2f}"
    yield "  the last host has moved, s", f"{changed - began:.0f}"


def uneven(site: Site, desktops: Desktops) -> Rows:
    """A third of the hosts are idle, and one in 33 is ten times as busy as the rest."""
    def busiest(nodes: list[Server]) -> tuple[Server, str]:
        counts = Counts(nodes)
        time.sleep(8)
        loads = counts.read().by_server("log_device_written_bytes_total")
        most = max(loads, key=loads.__getitem__)
        return most, f"{loads[most] / statistics.mean(loads.values()):.2f}"

    hosts, nodes = site.all("host"), site.all("node")
    for place, host in enumerate(random.Random(1).sample(hosts, len(hosts))):
        weight = 0 if place % 3 == 1 else 10 if place % 33 == 0 else 1
        desktops.set_rate(desktops.on(host), 0.5 * weight)
    time.sleep(75)  # until the managers know the hosts' peaks, and have acted on them
    node, ratio = busiest(nodes)
    yield "Uneven hosts: busiest log over the mean", ratio
    kill([node])
    time.sleep(5)
    yield "  once that one is dead", busiest([each for each in nodes if each != node])[1]
    desktops.set_rate(desktops.host_of, RATE)
    site.start([node])


def cpu_by_role(servers: list[Server]) -> Counter[str]:
    total: Counter[str] = Counter()
    for server in servers:
        total[server.role] += round(server.cpu_seconds() * 1000)
    return total


def listed(counts: Counter[str], divisor: int = 1) -> str:
    return ", ".join(f"{name} {count // divisor}" for name, count in counts.items())


def follow_failover(desktops: Desktops, lost: list[str]) -> None:
    waiting, deadline = set(lost), now() + PATIENCE
    while waiting:
        if now() > deadline:
            raise SystemExit(f"{len(waiting)} disks were not taken over: {desktops.reports()}")
        time.sleep(0.02)
        taken = desktops.taken_over()
        desktops.start(taken)
        waiting -= taken.keys()


def lose_rack(site: Site, desktops: Desktops, how: str, lose: Callable[[int], None]) -> Rows:
    """The rack has a manager and etcd's leader. Its desktops start again on other hosts."""
    scenario = site.scenario
    platform = None
    if scenario.platform != "follows":
        platform = Platform(site, scenario.platform == "picks-by-host")
    rack = site.rack_of_etcd_leader()
    lost = desktops.on(*site.rack(rack))
    others = [server for server in site.servers if server.machine.rack != rack]
    hosts, managers, members = ([server for server in others if server.role == role]
                                for role in ("host", "manager", "etcd"))
    if scenario.tail_bytes:
        desktops.set_rate(lost, RATE_THAT_KEEPS_A_TAIL)
        desktops.write_tails(lost, scenario.tail_bytes)
    time.sleep(2)
    counts, commits = Counts(hosts), site.commits_by_disk(members[0])
    desktops.reports()
    reads, calm_from = desktops.reads_of_metadata(managers), now()
    calm_cpu = cpu_by_role(others)
    time.sleep(2)
    usual = max(report["longest_wait"] for report in desktops.reports())
    cpu = cpu_by_role(others)
    usual_cpu = listed(cpu - calm_cpu, 2)
    reads_then = desktops.reads_of_metadata(managers)
    usual_reads = (reads_then - reads) / (now() - calm_from)
    began, unix_began = now(), time.time()
    lose(rack)
    desktops.stop(lost)
    if platform:
        places = platform.pick(lost, hosts)
        desktops.host_of.update(places)
        time.sleep(max(0, began + scenario.suspects_after - now()))
        platform.attach(places, managers, desktops.open)
    else:
        follow_failover(desktops, lost)
    placed, longest = now(), 0.0
    while True:
        reports = desktops.reports()
        own = reports.pop(rack)
        longest = max(longest, *(report["longest_wait"] for report in reports))
        if own["served"] == len(lost):
            break
        if now() > began + PATIENCE:
            raise SystemExit(f"not all desktops have written: {own}")
        time.sleep(0.02)
    reads = desktops.reads_of_metadata(managers) - reads_then
    commits_then, cpu = site.commits_by_disk(members[0]), cpu_by_role(others) - cpu
    yield (f"A rack {how}: the last of {len(lost)} disks is {'attached' if platform else 'taken'}, "
           "s", f"{placed - began:.2f}")
    surveys = sorted(at - unix_began for at in desktops.surveys())
    yield "  claimed and surveyed: the first, half, 90%, the last, s", ", ".join(
        f"{surveys[round(share * (len(surveys) - 1))]:.2f}" for share in (0, 0.5, 0.9, 1))
    yield "  its desktop has written, s", f"{own['last_served'] - began:.2f}"
    yield "  the others' longest wait, and before, ms", f"{longest * 1000:.0f}, {usual * 1000:.0f}"
    yield "  their epochs replaced", str(sum(counts.read().epochs()))
    yield "  for each lost disk: commits of its record", (
        f"{statistics.mean(commits_then[disk] - commits[disk] for disk in lost):.2f}")
    yield "    anyone's reads of the metadata; a second, before", (
        f"{reads / len(lost):.2f}; {usual_reads:.0f}")
    takeovers = desktops.takeovers()
    yield "    takeovers; records in its tail", (
        f"{statistics.mean(len(takeovers[disk]) for disk in lost):.2f}; "
        f"{statistics.mean(max(takeovers[disk], default=0) for disk in lost):.0f}")
    yield "  CPU meanwhile, ms", listed(cpu)
    yield "    in a second, before", usual_cpu
    if phases := counts.by_label("takeover_phase_time_seconds_sum"):
        yield "  the mean takeover, ms", listed(phases, len(lost))


def rack_unpowered(site: Site, desktops: Desktops) -> Rows:
    def cut_power(rack: int) -> None:
        site.network.cut_off(rack)  # so that no connection is reset
        send(signal.SIGKILL, site.rack(rack))

    return lose_rack(site, desktops, "loses power", cut_power)


def rack_killed(site: Site, desktops: Desktops) -> Rows:
    return lose_rack(site, desktops, "dies", lambda rack: kill(site.rack(rack)))


def rack_cut_off(site: Site, desktops: Desktops) -> Rows:
    return lose_rack(site, desktops, "is cut off", site.network.cut_off)


def rack_frozen(site: Site, desktops: Desktops) -> Rows:
    return lose_rack(site, desktops, "freezes", lambda rack: send(signal.SIGSTOP, site.rack(rack)))


def power_cut(site: Site, desktops: Desktops) -> Rows:
    """Every process is killed and started again."""
    time.sleep(3)
    kill(site.servers)
    desktops.taken_over()
    began = now()
    for server in site.servers:
        server.start()
    desktops.reconnect()
    moved = 0
    while sum(report["served"] for report in desktops.reports()) < len(desktops.host_of):
        if now() > began + PATIENCE:
            raise SystemExit(f"not all disks serve: {desktops.reports()}")
        taken = desktops.taken_over()
        desktops.start(taken)
        moved += len(taken)
        time.sleep(0.2)
    took = desktops.await_served() - began
    yield "A power cut: all disks serve, s", f"{took:.1f}"
    yield "  disks taken from running hosts", str(moved + len(desktops.taken_over()))


TRIALS = {"status": status, "join": join, "rebuild": rebuild, "comeback": comeback,
          "uneven": uneven, "power-cut": power_cut, "rack-unpowered": rack_unpowered,
          "rack-killed": rack_killed, "rack-cut-off": rack_cut_off, "rack-frozen": rack_frozen}
