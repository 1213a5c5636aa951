"""What a second site gets, after names have been used again and the bucket has lost objects.

Each test has a tenant of its own.
"""

import contextlib
import os
import re
from collections.abc import Iterator
from typing import Any

import pytest
from cluster import MIB, PATIENCE, Cluster, assert_same, wait_until
from s3 import Server
from test_second_site import Sites

SIZE = 256 * 1024
REMOVED, GIVEN_UP, HELD = "-0", "-1", "-2"  # how a notice's name ends
OF_COPY = "-0"  # which comes before that


class Pair:
    def __init__(self, sites: Sites) -> None:
        self.bucket = sites.bucket
        self.first = sites.start("a", lifetime=15 * PATIENCE)
        self.second = sites.start("b", lifetime=15 * PATIENCE)
        self.key, self.second_key = sites.key(self.first), sites.key(self.second)

    def change(self, disk: str, size: int = SIZE) -> bytes:
        """Writes all of it, and backs it up."""
        self.first.write(disk, 0, data := os.urandom(size))
        self.first.cli("backup", "create", disk)
        return data

    def add(self, disk: str) -> bytes:
        self.first.create(disk, SIZE)
        return self.change(disk)

    def restore(self, tenant: str, *flags: str) -> str:
        words = ("backup", "restore", "--all", *self.key, *flags)
        return self.second.cli("--tenant", tenant, *words).stderr

    def disks(self, tenant: str) -> dict[str, Any]:
        listed = self.second.json("--tenant", tenant, "disk", "ls")
        return {disk["name"]: disk for disk in listed}

    def contents(self, tenant: str) -> dict[str, bytes]:
        return {name: self.second.read(f"{tenant}:{name}") for name in self.disks(tenant)}

    def wait_for_standbys(self, tenant: str, **wanted: str) -> None:
        """`wanted` has each one's snapshot."""

        def found() -> dict[str, str]:
            return {name: disk["standby"]["snapshot"] for name, disk in self.disks(tenant).items()}

        wait_until(lambda: found() == wanted, lambda: (found(), self.second.status()["problems"]))

    def wait_for_notices(self, tenant: str, fate: str, count: int) -> None:
        def found() -> list[str]:
            return [n for n in self.bucket.objects(f"notices/{tenant}/") if n.endswith(fate)]

        wait_until(lambda: len(found()) >= count, found)

    @contextlib.contextmanager
    def another_site(self, name: str) -> Iterator[Cluster]:
        sites = Sites(self.first.dir.parent, self.bucket.server)
        sites.bucket = self.bucket
        try:
            yield sites.start(name)
        finally:
            for cluster in sites.clusters:
                cluster.destroy()

    def snapshot(self, path: str) -> bytes:
        self.first.write(path.split("@")[0], 0, data := os.urandom(SIZE))
        self.first.cli("snapshot", "create", path)
        self.first.cli("backup", "create", path)
        return data


@pytest.fixture(scope="module")
def pair(tmp_path_factory: pytest.TempPathFactory, s3_server: Server) -> Iterator[Pair]:
    sites = Sites(tmp_path_factory.mktemp("pair"), s3_server, hosts_work=False)
    with contextlib.ExitStack() as stack:
        try:
            yield Pair(sites)
        finally:
            for cluster in sites.clusters:
                stack.callback(cluster.destroy)


def new_tenant(pair: Pair, name: str) -> None:
    pair.first.cli("tenant", "create", name)


def test_backups_to_an_emptied_bucket_open_with_the_recovery_key(pair: Pair) -> None:
    new_tenant(pair, "emptied")
    pair.add("emptied:db")
    for name in pair.bucket.objects():
        pair.bucket.delete(name)
    data = pair.change("emptied:db")
    pair.restore("emptied")
    assert pair.contents("emptied") == {"db": data}


def test_a_clones_backup_sends_what_its_image_has_lost(pair: Pair) -> None:
    new_tenant(pair, "lost")
    pair.first.create("lost:golden", 9 * MIB)
    pair.first.write("lost:golden", 0, image := os.urandom(9 * MIB))
    pair.first.cli("snapshot", "create", "lost:golden@v1")
    pair.first.cli("clone", "lost:golden@v1", "lost:desk", "--count", 2)
    pair.first.cli("--tenant", "lost", "backup", "create", "--prefix", "desk")
    pair.bucket.delete(max(pair.bucket.objects("packs/lost/")))
    own = pair.change("lost:desk-0001")
    pair.restore("lost")
    assert_same(pair.second.read("lost:desk-0001"), own + image[SIZE:])
    assert_same(pair.second.read("lost:desk-0002"), image)
    assert sum(pair.bucket.objects("packs/lost/").values()) < 10 * MIB


def test_a_backup_is_whole_though_the_point_before_it_is_not(pair: Pair) -> None:
    new_tenant(pair, "broken")
    data = pair.add("broken:db")
    (pack,) = pair.bucket.objects("packs/broken/")
    pair.bucket.delete(pack)
    data = pair.change("broken:db", 4096) + data[4096:]
    pair.restore("broken")
    assert pair.contents("broken") == {"db": data}


def test_a_flattened_clone_goes_on_by_differences_under_the_second_sites_key(pair: Pair) -> None:
    first, second = pair.first, pair.second
    new_tenant(pair, "flat")
    first.create("golden", 2 * MIB)
    first.write("golden", 0, os.urandom(2 * MIB))
    first.cli("snapshot", "create", "golden@v1")
    first.cli("image", "offer", "golden@v1", "--all")
    first.cli("clone", "golden@v1", "flat:desk")
    pair.snapshot("flat:desk@mon")
    first.cli("disk", "flatten", "flat:desk")
    pair.snapshot("flat:desk@tue")
    first.cli("backup", "rm", "flat:desk@mon")
    pair.restore("flat", "--take-over")
    second.write("flat:desk", MIB, os.urandom(4096))
    second.cli("backup", "create", "flat:desk")
    second.cli("backup", "restore", "flat:desk", "flat:copy", *pair.second_key)
    assert_same(second.read("flat:copy"), second.read("flat:desk"))
    assert min(each["changed_bytes"] for each in second.json("backup", "ls", "flat:desk")) == 4096


def test_a_renamed_disk_is_restored_though_its_name_was_used_again(pair: Pair) -> None:
    new_tenant(pair, "reused")
    older = pair.add("reused:db")
    pair.first.cli("disk", "rename", "reused:db", "reused:old")
    newer = pair.add("reused:db")
    assert "2 disks have had" in pair.first.refused("backup", "rm", "reused:db", "--all")
    pair.restore("reused")
    found = pair.contents("reused")
    assert found.pop("db") == newer and list(found.values()) == [older]
    assert "2 there already" in pair.restore("reused")


def test_each_of_two_points_with_one_name_can_be_restored(pair: Pair) -> None:
    new_tenant(pair, "twice")
    pair.first.create("twice:db", SIZE)
    contents = []
    for _ in range(2):
        contents.append(pair.snapshot("twice:db@night"))
        pair.first.cli("snapshot", "rm", "twice:db@night")
    assert "identity" in pair.first.refused("backup", "restore", "twice:db@night", "twice:x")
    for point, data in zip(pair.first.json("backup", "ls", "twice:db"), contents, strict=True):
        copy = f"twice:{point['identity']}"
        pair.first.cli("backup", "restore", f"twice:db@{point['identity']}", copy)
        assert_same(pair.first.read(copy), data)


def test_the_later_snapshot_is_the_newest_whichever_was_backed_up_last(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "order")
    first.create("order:db", SIZE)
    for name in ("old", "new"):
        first.cli("snapshot", "create", f"order:db@{name}")
    for name in ("old", "new", "old"):
        first.cli("backup", "create", f"order:db@{name}")
    assert [each["name"] for each in first.json("snapshot", "ls", "order:db")] == ["old", "new"]
    pair.restore("order")
    assert [each["name"] for each in pair.second.json("snapshot", "ls", "order:db")] == ["new"]


def test_a_disk_that_went_back_to_an_old_point_goes_on_from_there(pair: Pair) -> None:
    new_tenant(pair, "back")
    pair.first.create("back:db", SIZE)
    paths = [f"back:db@{day}" for day in ("mon", "tue", "wed", "thu")]
    for path in paths:
        pair.snapshot(path)
    pair.first.cli("snapshot", "rm", *paths)
    pair.first.cli("disk", "rm", "back:db")
    pair.first.cli("backup", "restore", paths[0])
    data = pair.change("back:db")
    pair.restore("back")
    assert pair.contents("back") == {"db": data}


def test_a_removed_disk_comes_back_only_if_it_is_asked_for(pair: Pair) -> None:
    new_tenant(pair, "gone")
    removed = pair.add("gone:ann")
    pair.first.cli("disk", "rm", "gone:ann")
    kept = pair.add("gone:zoe")
    assert "1 disk left out" in pair.restore("gone")
    assert pair.contents("gone") == {"zoe": kept}
    pair.restore("gone", "--with-removed")
    assert pair.contents("gone") == {"ann": removed, "zoe": kept}
    pair.wait_for_notices("gone", HELD, 2)
    pair.first.cli("--tenant", "gone", "backup", "rm", "--removed")
    assert len(pair.first.json("--tenant", "gone", "backup", "ls")) == 2
    pair.second.cli("disk", "detach", "gone:ann")
    pair.second.cli("disk", "rm", "gone:ann")
    pair.wait_for_notices("gone", REMOVED, 2)
    pair.first.cli("--tenant", "gone", "backup", "rm", "--removed")
    assert [each["disk"] for each in pair.first.json("--tenant", "gone", "backup", "ls")] == ["zoe"]


def test_the_bucket_hears_of_the_trash_with_no_backup(pair: Pair) -> None:
    def is_removed() -> bool:
        return bool(pair.first.json("backup", "ls", "binned:db")[0]["disk_removed"])

    new_tenant(pair, "binned")
    pair.add("binned:db")
    pair.first.cli("trash", "keep", "1h")
    try:
        pair.first.cli("disk", "rm", "binned:db")
        wait_until(is_removed, "the notice")
        pair.first.cli("trash", "restore", "binned:db")
        wait_until(lambda: not is_removed(), "its withdrawal")
    finally:
        pair.first.cli("trash", "keep", "0s")


def test_a_disk_from_the_trash_is_not_taken_for_the_one_restored_in_its_place(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "twins")
    pair.add("twins:db")
    first.cli("trash", "keep", "1h")
    first.cli("disk", "rm", "twins:db")
    first.cli("trash", "keep", "0s")
    first.cli("backup", "restore", "twins:db")
    first.cli("trash", "restore", "twins:db", "--as", "twins:old")
    data = {name: pair.change(f"twins:{name}") for name in ("db", "old")}
    pair.restore("twins")
    assert pair.contents("twins") == data


def test_a_name_means_its_last_disk_though_that_is_removed(pair: Pair) -> None:
    new_tenant(pair, "last")
    pair.add("last:db")
    pair.first.cli("disk", "rename", "last:db", "last:old")
    data = pair.add("last:db")
    pair.first.cli("disk", "rm", "last:db")
    pair.change("last:old")
    pair.first.cli("backup", "restore", "last:db")
    assert_same(pair.first.read("last:db"), data)


def test_a_disk_removed_after_a_rehearsal_is_not_left_out_while_its_source_goes_on(
    pair: Pair,
) -> None:
    second = pair.second
    new_tenant(pair, "again")
    pair.add("again:db")
    pair.restore("again")
    second.cli("disk", "rm", "again:db")
    pair.wait_for_notices("again", REMOVED, 1)
    data = pair.change("again:db")
    again = ("--tenant", "again", "backup")
    second.cli(*again, "follow", *pair.key)
    second.cli(*again, "promote")
    assert pair.contents("again") == {"db": data}


def test_a_backup_is_whole_though_an_object_that_it_would_share_has_changed(pair: Pair) -> None:
    new_tenant(pair, "flawed")
    data = pair.add("flawed:db")
    (pack,) = pair.bucket.objects("packs/flawed/")
    pair.bucket.put(pack, pair.bucket.get(pack)[::-1])
    data = pair.change("flawed:db", 4096) + data[4096:]
    pair.restore("flawed")
    assert pair.contents("flawed") == {"db": data}


def test_a_disk_removed_only_at_the_site_that_was_taken_over_from_stays(pair: Pair) -> None:
    new_tenant(pair, "left")
    data = {name: pair.add(f"left:{name}") for name in ("db", "web")}
    left = ("--tenant", "left", "backup")
    pair.second.cli(*left, "follow", *pair.key)
    wait_until(lambda: len(pair.disks("left")) == 2, "the standbys")
    pair.second.cli(*left, "promote")
    pair.second.cli("backup", "create", "left:web")
    pair.first.cli("disk", "rm", "left:db", "left:web")
    pair.add("left:later")
    pair.first.cli(*left, "restore", "--all", *pair.second_key)
    assert {name: pair.first.read(f"left:{name}") for name in data} == data


def test_a_disk_removed_before_its_new_site_has_backed_it_up_stays_removed(pair: Pair) -> None:
    new_tenant(pair, "early")
    for name in ("db", "gone"):
        pair.add(f"early:{name}")
    pair.restore("early")
    pair.second.cli("disk", "rm", "early:gone")
    pair.restore("early", "--take-over")
    pair.second.cli("backup", "create", "early:db")
    early = ("--tenant", "early")
    pair.first.cli("disk", "detach", "early:db", "early:gone")
    pair.first.cli(*early, "backup", "follow", "--demote", *pair.second_key)
    pair.first.cli(*early, "backup", "promote")
    names = [disk["name"] for disk in pair.first.json(*early, "disk", "ls")]
    assert names == ["db"]


def test_a_disk_that_a_rehearsal_once_removed_outlasts_its_sites_demotion(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "drilled")
    pair.add("drilled:db")
    pair.restore("drilled")
    pair.second.cli("disk", "rm", "drilled:db")
    pair.wait_for_notices("drilled", REMOVED, 1)
    data = pair.change("drilled:db")
    drilled = ("--tenant", "drilled", "backup")
    first.cli("disk", "detach", "drilled:db")
    first.cli(*drilled, "follow", "--demote", *pair.second_key)
    pair.wait_for_notices("drilled", GIVEN_UP, 1)
    first.cli(*drilled, "rm", "--removed")
    assert len(first.json(*drilled, "ls")) == 2
    pair.restore("drilled")
    assert pair.contents("drilled") == {"db": data}
    first.cli(*drilled, "promote")
    assert_same(first.read("drilled:db"), data)


def test_a_disk_removed_at_a_new_site_that_has_no_points_stays_removed(pair: Pair) -> None:
    new_tenant(pair, "bare")
    for name in ("db", "gone"):
        pair.add(f"bare:{name}")
    pair.restore("bare")
    pair.second.cli("disk", "rm", "bare:gone")
    pair.wait_for_notices("bare", REMOVED, 1)
    pair.restore("bare")
    assert list(pair.disks("bare")) == ["db"]


def test_a_rehearsal_that_was_cleared_away_leaves_nothing_out_of_a_later_restore(
    pair: Pair,
) -> None:
    new_tenant(pair, "cleared")
    data = {name: pair.add(f"cleared:{name}") for name in ("db", "web")}
    pair.restore("cleared")
    pair.second.cli("disk", "rm", "cleared:db", "cleared:web")
    pair.second.cli("backup", "restore", "cleared:db", *pair.key)  # as far as one may have come
    pair.restore("cleared")
    assert pair.contents("cleared") == data


def test_a_successors_removal_counts_everywhere_though_it_has_no_points(pair: Pair) -> None:
    first, heirs = pair.first, ("--tenant", "heirs", "backup")
    new_tenant(pair, "heirs")
    for name in ("db", "idle", "busy"):
        pair.add(f"heirs:{name}")
    pair.restore("heirs", "--take-over")
    pair.second.cli("disk", "rm", "heirs:idle", "heirs:busy")
    pair.wait_for_notices("heirs", REMOVED, 2)
    pair.change("heirs:busy")
    first.cli("disk", "rename", "heirs:db", "heirs:old")
    first.cli("disk", "rm", "heirs:old")
    pair.wait_for_notices("heirs", REMOVED, 3)
    assert not any(each["disk_removed"] for each in first.json(*heirs, "ls"))
    with pair.another_site("d") as third:
        said = third.cli(*heirs, "restore", "--all", *pair.key, status=3).stderr
        (site,) = re.findall(r"busy was removed at site (\w+)", said)
        third.cli(*heirs, "restore", "--all", *pair.key, "--site", site)
        assert [disk["name"] for disk in third.json("--tenant", "heirs", "disk", "ls")] == ["db"]


def test_a_late_takeover_keeps_removed_what_it_has_left_out(pair: Pair) -> None:
    new_tenant(pair, "late")
    for name in ("db", "gone"):
        pair.add(f"late:{name}")
    pair.restore("late")
    pair.second.cli("disk", "rm", "late:gone")
    for _ in range(2):
        assert "1 disk left out" in pair.restore("late", "--take-over")

    def is_told() -> bool:
        names = pair.bucket.objects("notices/late/")
        return any(n.endswith(REMOVED) and not n.endswith(OF_COPY + REMOVED) for n in names)

    wait_until(is_told, "the notice of a successor's removal")
    with pair.another_site("e") as third:
        third.cli("--tenant", "late", "backup", "restore", "--all", *pair.key)
        assert [disk["name"] for disk in third.json("--tenant", "late", "disk", "ls")] == ["db"]


def test_a_rehearsal_keeps_no_disk_from_counting_as_removed(pair: Pair) -> None:
    """To the bucket, a rehearsal that says no more is as one that has been destroyed."""
    new_tenant(pair, "tried")
    pair.add("tried:db")
    pair.restore("tried")
    pair.wait_for_notices("tried", HELD, 1)
    pair.first.cli("disk", "rm", "tried:db")
    pair.wait_for_notices("tried", REMOVED, 1)
    assert pair.first.json("backup", "ls", "tried:db")[0]["disk_removed"]


def test_a_lost_notice_of_removal_is_written_again(pair: Pair) -> None:
    new_tenant(pair, "unsaid")
    pair.add("unsaid:gone")
    pair.first.cli("disk", "rm", "unsaid:gone")
    pair.add("unsaid:db")  # a backup ends only once its site's notices are in the bucket
    (notice,) = pair.bucket.objects("notices/unsaid/")
    pair.bucket.delete(notice)
    pair.change("unsaid:db")
    pair.restore("unsaid")
    assert "gone" not in pair.disks("unsaid")


def test_a_tenant_gets_nothing_of_an_earlier_one_of_its_name(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "heir")
    pair.add("heir:payroll")
    first.cli("tenant", "rm", "heir", "--erase")
    new_tenant(pair, "heir")
    assert "not the one" in first.refused("backup", "restore", "heir:payroll")
    data = pair.add("heir:web")
    assert "no restore point" in first.refused("backup", "restore", "heir:payroll")
    pair.restore("heir", "--with-removed")
    assert pair.contents("heir") == {"web": data}

    first.cli("backup", "erase", "heir")
    for kind in ("points", "layers", "packs"):
        assert len(pair.bucket.objects(f"{kind}/heir/")) == 1
    assert "whose disks have all been removed" in first.refused("backup", "erase", "heir")
    first.cli("backup", "verify", "heir:web")


def test_a_restored_disk_needs_no_more_snapshots_than_its_source(pair: Pair) -> None:
    new_tenant(pair, "few")
    pair.add("few:db")
    pair.restore("few", "--take-over")
    pair.second.cli("backup", "create", "few:db")
    assert len(pair.second.json("snapshot", "ls", "few:db")) == 1


def test_standbys_swap_names_and_go_as_their_disks_do(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "swap")
    for name in ("blue", "green", "spare"):
        first.create(f"swap:{name}", SIZE)
        pair.snapshot(f"swap:{name}@{name}")
    pair.second.cli("--tenant", "swap", "backup", "follow", *pair.key)
    pair.wait_for_standbys("swap", blue="blue", green="green", spare="spare")
    ids = {name: disk["id"] for name, disk in pair.disks("swap").items()}

    first.cli("snapshot", "rm", "swap:spare@spare")
    first.cli("disk", "rm", "swap:spare")
    for old, new in (("blue", "x"), ("green", "blue"), ("x", "green")):
        first.cli("disk", "rename", f"swap:{old}", f"swap:{new}")
    data = {name: pair.snapshot(f"swap:{name}@later") for name in ("blue", "green")}
    pair.wait_for_standbys("swap", blue="later", green="later")
    pair.second.cli("--tenant", "swap", "backup", "promote")
    assert pair.contents("swap") == data
    assert pair.disks("swap")["blue"]["id"] == ids["green"]


def test_a_rehearsal_neither_draws_nor_stops_a_standby(pair: Pair) -> None:
    sites = Sites(pair.first.dir.parent, pair.bucket.server)
    sites.bucket = pair.bucket
    new_tenant(pair, "drill")
    pair.first.create("drill:db", SIZE)
    pair.snapshot("drill:db@mon")
    drill = ("--tenant", "drill", "backup")
    pair.second.cli(*drill, "follow", *pair.key)
    try:
        third = sites.start("c")
        third.cli(*drill, "restore", "--all", *pair.key)
        third.write("drill:db", 0, os.urandom(SIZE))
        assert "--take-over" in third.refused(*drill, "create", "--all")
    finally:
        for cluster in sites.clusters:
            cluster.destroy()
    data = pair.snapshot("drill:db@tue")
    pair.wait_for_standbys("drill", db="tue")
    pair.second.cli(*drill, "promote")
    assert pair.contents("drill") == {"db": data}
