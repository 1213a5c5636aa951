"""Which point, disk or image a restore takes, and what expiry and erasure leave.

Each test has a tenant of its own.
"""

import os
import re

from cluster import MIB, assert_same, run, wait_until
from test_site_restores import HELD, REMOVED, SIZE, Pair, new_tenant, pair

__all__ = ["pair"]


def backup(tenant: str) -> tuple[str, ...]:
    return "--tenant", tenant, "backup"


def offer_image(pair: Pair, path: str) -> bytes:
    pair.first.create(path.split("@")[0], SIZE)
    data = pair.snapshot(path)
    pair.first.cli("image", "offer", path, "--all")
    return data


def test_a_standby_follows_where_there_was_a_rehearsal(pair: Pair) -> None:
    second = pair.second
    new_tenant(pair, "tried")
    pair.add("tried:db")
    assert "copies" in pair.restore("tried")
    second.write("tried:db", 0, os.urandom(SIZE))
    assert "--take-over" in second.refused("backup", "create", "tried:db")
    assert len(second.json("snapshot", "ls", "tried:db")) == 1
    second.cli("disk", "detach", "tried:db")
    second.cli(*backup("tried"), "follow", "--demote", *pair.key)
    data = pair.change("tried:db")
    second.cli(*backup("tried"), "promote")
    assert pair.contents("tried") == {"db": data}
    second.cli("backup", "create", "tried:db")


def test_a_finished_rehearsal_removes_nothing_beside_a_disk_that_was_taken_over(pair: Pair) -> None:
    new_tenant(pair, "beside")
    data = {name: pair.add(f"beside:{name}") for name in ("db", "moved")}
    pair.second.cli("backup", "restore", "beside:moved", *pair.key)
    pair.second.cli("backup", "promote", "beside:moved")
    pair.restore("beside")
    pair.second.cli("disk", "rm", "beside:db")
    pair.restore("beside", "--take-over")
    assert pair.contents("beside") == data


def test_a_promotion_by_mistake_is_undone_by_a_demotion(pair: Pair) -> None:
    second = pair.second
    new_tenant(pair, "oops")
    pair.add("oops:db")
    second.cli(*backup("oops"), "follow", *pair.key)
    second.cli(*backup("oops"), "promote")
    pair.snapshot("oops:db@later")
    second.cli(*backup("oops"), "follow", "--demote")
    pair.wait_for_standbys("oops", db="later")


def test_a_late_backup_of_the_returning_site_counts_as_unsent(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "late")
    sent = pair.add("late:db")
    pair.restore("late", "--take-over")
    pair.wait_for_notices("late", HELD, 1)
    unsent = pair.change("late:db")
    first.cli("disk", "detach", "late:db")
    said = first.cli(*backup("late"), "follow", "--demote", *pair.second_key).stderr
    (kept,) = re.findall(r"kept as (\S+@unsent[-\d]+)", said)
    first.cli(*backup("late"), "promote")
    assert_same(first.read("late:db"), sent)
    assert_same(first.read(kept), unsent)


def test_a_restored_disk_uses_no_number_of_its_removed_points(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "spoilt")
    first.create("spoilt:db", SIZE)
    paths = [f"spoilt:db@{name}" for name in ("good", "bad1", "bad2", "bad3")]
    for path in paths:
        pair.snapshot(path)
    pair.second.cli(*backup("spoilt"), "follow", *pair.key)
    pair.wait_for_standbys("spoilt", db="bad3")
    pair.second.cli("disk", "protect", "spoilt:db")
    first.cli("backup", "rm", *paths[1:])
    first.cli("snapshot", "rm", *paths)
    first.cli("disk", "rm", "spoilt:db")
    first.cli("backup", "restore", paths[0])
    data = pair.change("spoilt:db")
    pair.second.cli(*backup("spoilt"), "promote")
    assert pair.contents("spoilt") == {"db": data}


def test_a_restore_goes_on_though_its_point_has_expired(pair: Pair) -> None:
    first, second = pair.first, pair.second
    new_tenant(pair, "slow")
    first.create("slow:db", 24 * MIB)
    pair.change("slow:db", 24 * MIB)
    (old,) = first.json("backup", "ls", "slow:db")
    pack = max(pair.bucket.objects("packs/slow/"))
    sound = pair.bucket.get(pack)
    pair.bucket.delete(pack)
    assert pack in second.refused("backup", "restore", "slow:db", *pair.key)
    pair.bucket.put(pack, sound)
    run("qemu-io", "-f", "raw", "-c", "write -z 1M 1M", first.uri("slow:db"))
    pair.change("slow:db")
    first.cli("backup", "rm", f"slow:db@{old['snapshot']}")
    said = second.cli("backup", "restore", "slow:db", *pair.key).stderr
    assert float(re.findall(r"([\d.]+) ?Mi?B? of data", said)[0]) < 9
    assert_same(second.read("slow:db"), first.read("slow:db"))


def test_a_restore_that_is_given_up_leaves_its_disk_removed(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "quit")
    pair.add("quit:db")
    first.cli("disk", "rm", "quit:db")
    pair.bucket.delete(*pair.bucket.objects("packs/quit/"))
    assert "missing" in first.refused("backup", "restore", "quit:db")
    pair.add("quit:other")  # a backup ends only once its site's notices are in the bucket
    first.cli("disk", "rm", "quit:db")
    assert first.json("backup", "ls", "quit:db")[0]["disk_removed"]


def test_a_name_does_not_mean_the_removed_image_that_had_it(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "name")
    first.create("name:db", SIZE)
    first.write("name:db", 0, os.urandom(SIZE))
    first.cli("snapshot", "create", "name:db@copy")
    first.cli("clone", "name:db@copy", "name:test")
    first.cli("snapshot", "rm", "name:db@copy")
    first.cli("disk", "rm", "name:db")
    data = pair.add("name:db")
    first.cli("backup", "create", "name:test")
    first.cli("backup", "restore", "name:db", "name:back")
    assert_same(first.read("name:back"), data)


def test_expiry_spares_another_disks_point_of_the_same_name(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "twin")
    first.create("twin:db", SIZE)
    pair.snapshot("twin:db@mon")
    first.cli("backup", "restore", "twin:db@mon", "twin:new")
    first.cli("snapshot", "rm", "twin:db@mon")

    def has_later_second() -> bool:
        pair.change("twin:db")
        return len({each["created"] for each in first.json(*backup("twin"), "ls")}) > 1

    wait_until(has_later_second, "a point that pushes the first out")
    first.cli("disk", "rm", "twin:db")
    first.cli("disk", "rename", "twin:new", "twin:db")
    first.cli("backup", "create", "twin:db@mon")
    first.cli(*backup("twin"), "expire", "--all", "--keep-last", 1)
    points = first.json(*backup("twin"), "ls")
    assert [each["disk_removed"] for each in points if each["snapshot"] == "mon"] == [False]


def test_erasure_spares_a_living_namesake_whose_disks_have_no_points(pair: Pair) -> None:
    first = pair.first
    for disk in ("kin:old", "kin:db"):
        new_tenant(pair, "kin")
        pair.add(disk)
        first.cli("disk", "rm", disk)
        if disk == "kin:old":
            first.cli("tenant", "rm", "kin")
    pair.wait_for_notices("kin", REMOVED, 2)
    first.cli("backup", "erase", "kin")
    assert [each["disk"] for each in first.json(*backup("kin"), "ls")] == ["db"]


def test_a_tenant_that_was_erased_fails_no_promotion(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "left")
    pair.add("left:db")
    pair.second.cli(*backup("left"), "follow", *pair.key)
    first.cli("disk", "rm", "left:db")
    first.cli("tenant", "rm", "left")
    pair.wait_for_notices("left", REMOVED, 1)
    wait_until(lambda: pair.bucket.objects("former/left/"), "the tenant's notice")
    first.cli("backup", "erase", "left")
    pair.second.cli(*backup("left"), "promote")
    assert not pair.disks("left")


def test_a_removed_disk_is_not_promoted_once_its_points_are_freed(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "freed")
    data = {name: pair.add(f"freed:{name}") for name in ("db", "gone")}
    pair.second.cli(*backup("freed"), "follow", *pair.key)
    wait_until(lambda: len(pair.disks("freed")) == 2, "the standbys")
    wait_until(lambda: pair.disks("freed")["gone"]["standby"]["snapshot"], "its point")
    first.cli("backup", "rm", "freed:gone", "--all")
    assert "no point" in pair.second.cli(*backup("freed"), "promote", status=3).stderr
    first.cli("disk", "rm", "freed:gone")
    pair.wait_for_notices("freed", REMOVED, 1)
    pair.second.cli(*backup("freed"), "promote")
    assert pair.contents("freed") == {"db": data["db"]}


def test_a_follower_brings_and_keeps_the_image_of_a_tenant_that_is_new(pair: Pair) -> None:
    first, second = pair.first, pair.second
    new_tenant(pair, "user")
    pair.add("user:db")
    second.cli(*backup("user"), "follow", *pair.key)
    new_tenant(pair, "maker")
    image = offer_image(pair, "maker:golden@v1")
    first.cli("clone", "maker:golden@v1", "user:desk")
    pair.snapshot("user:desk@mon")
    wait_until(lambda: pair.disks("user").get("desk", {}).get("parent"), second.status)

    second.cli(*backup("maker"), "follow", *pair.key)
    offer_image(pair, "maker:silver@v1")
    pair.wait_for_standbys("maker", golden="v1", silver="v1")
    first.cli("clone", "maker:silver@v1", "user:kiosk")
    pair.snapshot("user:kiosk@mon")
    wait_until(lambda: pair.disks("user").get("kiosk", {}).get("parent"), second.status)
    pair.snapshot("maker:silver@v2")
    pair.wait_for_standbys("maker", golden="v1", silver="v2")
    assert [each["name"] for each in second.json("snapshot", "ls", "maker:silver")] == ["v1", "v2"]
    assert_same(second.read("maker:golden@v1"), image)


def test_the_standby_of_an_image_goes_with_its_disk(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "old")
    first.create("old:golden", SIZE)
    pair.snapshot("old:golden@v1")
    first.cli("clone", "old:golden@v1", "old:desk")
    point = first.cli("backup", "create", "old:desk").stdout.strip().split("@")[1]
    pair.second.cli(*backup("old"), "follow", *pair.key)
    pair.wait_for_standbys("old", golden="v1", desk=point)
    first.cli("disk", "rm", "old:desk")
    first.cli("snapshot", "rm", "old:golden@v1")
    first.cli("disk", "rm", "old:golden")
    pair.wait_for_standbys("old")


def test_clones_stay_clones_through_two_sites_restores(pair: Pair) -> None:
    first, second = pair.first, pair.second
    for tenant in ("base", "sales"):
        new_tenant(pair, tenant)
    offer_image(pair, "base:golden@v1")
    pair.change("base:golden")
    first.cli("clone", "base:golden@v1", "sales:desk")
    pair.change("sales:desk")
    for tenant in ("base", "sales"):
        pair.restore(tenant, "--take-over")
    second.cli("backup", "create", "sales:desk")
    assert {each["image"] for each in second.json("backup", "ls", "sales:desk")} == {
        "base:golden@v1"
    }


def test_a_restored_clone_shares_no_image_whose_offer_was_withdrawn(pair: Pair) -> None:
    first = pair.first
    for tenant in ("lender", "guest"):
        new_tenant(pair, tenant)
    image = offer_image(pair, "lender:golden@v1")
    first.cli("clone", "lender:golden@v1", "guest:desk")
    data = pair.change("guest:desk", 4096) + image[4096:]
    first.cli("backup", "restore", "guest:desk", "guest:shared")
    assert first.json("disk", "info", "guest:shared")["parent"]
    first.cli("image", "withdraw", "lender:golden@v1", "--all")
    first.cli("backup", "restore", "guest:desk", "guest:own")
    assert not first.json("disk", "info", "guest:own")["parent"]
    assert_same(first.read("guest:own"), data)


def test_the_snapshots_of_backups_that_waited_go_with_the_next(pair: Pair) -> None:
    first = pair.first
    new_tenant(pair, "waited")
    first.create("waited:db", SIZE)
    file = first.config.with_name("backup.secret")
    secret = file.read_text()
    file.write_text("wrong\n")
    try:
        for _ in range(3):
            first.cli("backup", "create", "waited:db", status=3)
    finally:
        file.write_text(secret)
    first.cli("backup", "create", "waited:db")
    wait_until(lambda: not first.json("backup", "jobs"), "the earlier backups")
    first.cli("backup", "create", "waited:db")
    assert len(first.json("snapshot", "ls", "waited:db")) == 1
