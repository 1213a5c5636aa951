"""How disks share pools that cannot keep up."""

from __future__ import annotations

import re
from typing import Callable

from scratch_cluster import KIB, MIB
from trial import Group, Trial, jain

TURNS = 5


def crowd(trial: Trial) -> None:
    """Thousands of disks, which together ask for three times the destage speed."""
    count = trial.options.disks
    group = Group("desktop", count, rate=3 * trial.speed / count / (4 * KIB))
    trial.add([group], lambda i: i % trial.hosts)
    trial.run()
    trial.report()
    print(f"Jain index {jain(group.bytes_by_disk()):.4f} (target: 0.98)")


def mixed(trial: Trial) -> None:
    """Unlike hogs, light writers, readers and scanners, on hosts with unlike numbers of disks."""
    hogs = [Group(f"hog{kib}k-{depth}", 20, kib * KIB, depth, side_reads=5)
            for kib, depth in ((4, 1), (4, 16), (64, 1), (64, 16), (1024, 2))]
    share = trial.speed * 0.6 / sum(group.count for group in hogs)
    light = Group("light", 40, depth=16, rate=min(39, share / 3 / (4 * KIB)))
    readers = Group("reader", 40, depth=16, rate=60, reads=True)
    scanners = Group("scanner", 2, MIB, 4, reads=True)
    trial.add([*hogs, light, readers, scanners], lambda i: 0 if i % 2 == 0 else i % trial.hosts)
    trial.cli("clone", "image@gold", "spare")
    trial.cli("disk", "attach", "spare", "--host=host0")
    times: dict[str, list[float]] = {"snapshot": [], "takeover": []}

    def operate() -> None:
        for _ in range(TURNS):
            turn = len(times["snapshot"]) + 1
            disk = light.disks[turn]
            times["snapshot"].append(trial.milliseconds("snapshot", "create", f"{disk}@s"))
            times["takeover"].append(trial.milliseconds(
                "disk", "attach", "spare", "--force", f"--host=host{turn % 2}"))

    operate()
    trial.run(measuring=operate)
    trial.report()
    index = jain([total for group in hogs for total in group.bytes_by_disk()])
    print(f"Jain index of the hogs {index:.4f} (target: 0.98); light disks' p99 "
          f"{light.worst('p99_ms'):.1f} ms (target: 10)")
    print(f"p99 of reads: {readers.worst('p99_ms'):.1f} ms beside scanners, and "
          f"{max(group.worst('side_p99_ms') for group in hogs):.1f} ms on the hogs' connections")
    for name, values in times.items():
        print(f"slowest of {TURNS} {name} commands: {max(values[:TURNS]):.0f} ms before the load, "
              f"{max(values[TURNS:]):.0f} ms under it")


def limits(trial: Trial) -> None:
    """Weights and limits, set while the guests run."""
    settings = {"plain": "--weight=1", "weight3": "--weight=3", "iops5": "--iops=5",
                "bytes100k": "--bandwidth=100K"}
    groups = [Group(name, 20, 16 * KIB, 4) for name in settings]
    trial.add(groups, lambda i: i % trial.hosts)

    def set_limits() -> None:
        for group in groups[1:]:
            for disk in group.disks:
                trial.cli("disk", "limit", disk, settings[group.name])

    trial.run(warming=set_limits)
    trial.report()
    print(f"weight 3 got {sum(groups[1].bytes_by_disk()) / sum(groups[0].bytes_by_disk()):.2f} "
          "times weight 1; the limited disks should have 80 and 100 KiB/s")


def tenants(trial: Trial) -> None:
    """One customer's 100 hogs, beside another's 2 and a third's light disks."""
    # A release without tenants has them all in one.
    made = [trial.cluster.cli("tenant", "create", name, status=None).returncode for name in "abc"]
    a, b, c = ("", "", "") if any(made) else ("a:", "b:", "c:")
    many, two = Group(f"{a}many", 100, 64 * KIB, 4), Group(f"{b}two", 2, 64 * KIB, 4)
    light = Group(f"{c}light", 20, depth=16, rate=39)
    trial.add([many, two, light], lambda i: i % trial.hosts)
    trial.run()
    trial.report()
    print(f"the 2 hogs wrote {sum(two.bytes_by_disk()) / sum(many.bytes_by_disk()):.2f} times as "
          f"much as the 100 (target: 1); light disks' p99 {light.worst('p99_ms'):.1f} ms")


def few(trial: Trial) -> None:
    """So few hogs that their own tails fill before the logs do."""
    groups = [Group("small", 1, 4 * KIB, 16), Group("large", 1, MIB, 4)]
    trial.add(groups, lambda i: 0)
    trial.run()
    trial.report()


def hogs_beside(trial: Trial, fault: Callable[[], None]) -> None:
    trial.add([Group("hog", 60, 64 * KIB, 4)], lambda i: i % trial.hosts)
    fault()
    trial.run()
    trial.report()


def slow_node(trial: Trial) -> None:
    """Hogs, while one pool writes 1 MiB a second. Compare it with dead_node."""

    def cap() -> None:
        cluster = trial.cluster
        cluster.kill("node0")
        head, node = cluster.config.read_text().split("[node.node0]")
        node = re.sub(r"destage_limit = .*", 'destage_limit = "1M"', node, count=1)
        cluster.config.write_text(f"{head}[node.node0]{node}")
        cluster.start("node0")
        cluster.wait_for_member("node0", up=True)

    hogs_beside(trial, cap)
    for problem in trial.cluster.status()["problems"]:
        print("status says:", problem["what"])


def dead_node(trial: Trial) -> None:
    """The same hogs, without that node."""
    hogs_beside(trial, lambda: trial.cluster.kill("node0"))


SCENARIOS = [crowd, mixed, limits, tenants, few, slow_node, dead_node]
