"""The checker finds a planted violation of each promise, and passes the nearest allowed history."""

import pytest

from .findings import Promise
from .record import (CLEARED, DONE, EMPTY, OPEN, REFUSED, SKEW, STILL_OPEN, TAKEN, TIDY, UNANSWERED,
                     UPGRADE, Demand, Event, Fault, Shape)
from .stamp import GARBAGE, SECTOR, ZERO, identify, payload
from .story import Story, both
from .verdict import judge


@both
@pytest.mark.parametrize("older", [ZERO, 3])
def test_write_lost_in_a_takeover(planted: bool, older: int) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.write(story.vm, older)
    story.write(story.vm, 2, DONE if planted else UNANSWERED)
    story.read(story.open("a", "host1"), older)
    story.expect(Promise.DURABLE, planted)


@both
def test_write_acknowledged_by_one_node(planted: bool) -> None:
    story = Story()
    sent = story.write(story.vm, 1)
    story.events += [Fault("kill", ["node0"], sent.start - 0.5, 100),
                     Fault("freeze", ["node1"], 0, sent.end + (0.5 if planted else -0.5))]
    story.expect(Promise.COPIES, planted)


@both
def test_trim_of_data_acknowledged_by_one_node(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1, at=0 if planted else 1)
    sent = story.write(story.vm, ZERO)
    story.events.append(Fault("kill", ["node0", "node1"], sent.start - 0.5, 100))
    story.expect(Promise.FRESH, planted)


@both
@pytest.mark.parametrize("newer", [ZERO, 2])
def test_stale_read(planted: bool, newer: int) -> None:
    story = Story()
    story.write(story.vm, 1)
    second = story.write(story.vm, newer)
    read = story.read(story.vm, 1)
    if not planted:
        second.end = read.end
    story.expect(Promise.FRESH, planted)


@both
def test_read_goes_back(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.write(story.vm, 2).end = 100
    story.read(story.vm, 2)
    story.read(story.vm, 1 if planted else 2)
    story.expect(Promise.FRESH, planted)


@both
def test_read_of_bytes_that_nobody_wrote(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.read(story.vm, GARBAGE if planted else 1)
    story.expect(Promise.INTACT, planted)


def test_flipped_and_misplaced_sectors_are_garbage() -> None:
    data = payload(7, 10, 12) + payload(ZERO, 12, 13)
    assert identify(data, 10) == [(10, 12, 7), (12, 13, ZERO)]
    assert identify(data, 11) == [(11, 13, GARBAGE), (13, 14, ZERO)]
    for position in range(0, len(data), SECTOR // 4 + 1):
        data[position] ^= 1
        assert GARBAGE in [stamp for _, _, stamp in identify(data, 10)]
        data[position] ^= 1


@both
def test_old_owner_acknowledges(planted: bool) -> None:
    story = Story()
    story.open("a", "host1")
    story.write(story.vm, 1, DONE if planted else UNANSWERED)
    story.expect(Promise.ONE_WRITER, planted)


@both
def test_write_sent_to_an_old_owner_appears(planted: bool) -> None:
    story = Story()
    if planted:
        new = story.open("a", "host1")
    story.write(story.vm, 1, UNANSWERED)
    story.read(new if planted else story.open("a", "host1"), 1)
    story.expect(Promise.ONE_WRITER, planted)


@both
@pytest.mark.parametrize("host", ["host0", "host1"])
def test_unanswered_write_appears_late(planted: bool, host: str) -> None:
    story = Story()
    story.write(story.vm, 1, UNANSWERED)
    story.vm.end = story.now()
    new = story.open("a", host)
    story.read(new, ZERO if planted else 1)
    story.read(new, 1)
    story.expect(Promise.ONE_WRITER, planted)


@both
@pytest.mark.parametrize("dropped", [False, True])
def test_zombie_reconnects(planted: bool, dropped: bool) -> None:
    story = Story()
    if dropped:
        story.vm.end, story.vm.dropped = story.now(), True
    story.open("a", "host1").end = story.now()
    story.command("disk attach a --host host0", REFUSED if planted else DONE)
    story.open("a", "host0")
    story.expect(Promise.BARRED, planted)


@both
@pytest.mark.parametrize("proof", ["opening", "answer"])
def test_zombie_of_a_host_that_had_just_restarted_reconnects(planted: bool, proof: str) -> None:
    """Before 0.3.0, a link that may be the dead process's left its successor unbarred."""
    story = Story()
    outage = Fault("power loss", ["host0"], story.now(), 0)
    story.events += [outage, Fault(UPGRADE, [], 1000, 1001)]
    if proof == "opening" and planted:
        story.vm.start, story.vm.opened = story.now(), story.now()
    outage.end = story.now()
    if proof == "answer":
        story.write(story.vm, 1, DONE if planted else UNANSWERED)
    story.open("a", "host1").end = story.now()
    story.open("a", "host0")
    story.expect(Promise.BARRED, planted)


@both
def test_zombie_whose_host_died_under_it_reconnects(planted: bool) -> None:
    story = Story()
    story.events.append(Fault("kill", ["host0"], story.now(), story.now()))
    story.vm.end, story.vm.dropped = story.now(), True
    if not planted:
        story.open("a", "host0").end = story.now()
    story.open("a", "host1").end = story.now()
    story.open("a", "host0")
    story.expect(Promise.BARRED, planted)


@both
def test_removed_disk_shows_through_the_next_of_its_name(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.vm.end = story.now()
    story.command("disk rm a")
    story.command("disk create a --size 4096")
    story.read(story.open("a", "host0"), 1 if planted else ZERO)
    story.expect(Promise.CLONES, planted)


@both
def test_source_writes_after_a_migration(planted: bool) -> None:
    story = Story()
    story.command("disk migrate a --to host1")
    destination = story.open("a", "host1")
    story.write(story.vm, 1)
    story.write(destination, 2)
    story.write(story.vm, 3, DONE if planted else "EPERM")
    story.expect(Promise.ONE_WRITER, planted)


@both
def test_destination_reads_stale_data(planted: bool) -> None:
    story = Story()
    story.command("disk migrate a --to host1")
    destination = story.open("a", "host1")
    story.write(story.vm, 1)
    story.read(destination, ZERO if planted else 1)
    story.expect(Promise.DURABLE, planted)


@both
def test_source_is_refused_before_the_destination_writes(planted: bool) -> None:
    story = Story()
    story.command("disk migrate a --to host1")
    destination = story.open("a", "host1")
    story.read(destination, ZERO)
    if not planted:
        story.write(destination, 1, UNANSWERED)
    story.write(story.vm, 2, "EPERM")
    story.expect(Promise.NO_ERRORS, planted)


@both
def test_disk_leaves_the_trash_without_its_last_write(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.vm.end = story.now()
    story.command("disk rm a")
    story.command("trash restore a")
    story.read(story.open("a", "host1"), ZERO if planted else 1)
    story.expect(Promise.DURABLE, planted)


@both
def test_snapshot_of_each_disk_misses_a_write(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.command("snapshot create-each s a")
    story.read(story.open("a@s", "host2"), ZERO if planted else 1)
    story.expect(Promise.SNAPSHOT, planted)


@both
def test_snapshots_of_two_disks_are_of_two_instants(planted: bool) -> None:
    story = Story()
    story.command("disk create b --size 4096")
    other = story.open("b", "host1")
    command = story.command("snapshot create a@s b@s")
    story.write(story.vm, 1)
    story.write(other, 2)
    command.end = story.now()
    story.read(story.open("a@s", "host2"), ZERO if planted else 1)
    story.read(story.open("b@s", "host2"), 2)
    story.expect(Promise.SNAPSHOT, planted)


@both
def test_snapshot_lacks_an_earlier_write(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.snapshot("a@s", ZERO if planted else 1)
    story.expect(Promise.SNAPSHOT, planted)


@both
def test_snapshot_holds_a_later_write(planted: bool) -> None:
    story = Story()
    command = story.snapshot("a@s", 1)
    sent = story.write(story.vm, 1)
    if not planted:
        command.end = sent.end
    story.expect(Promise.SNAPSHOT, planted)


@both
def test_snapshot_is_of_two_instants(planted: bool) -> None:
    story = Story()
    command = story.snapshot("a@s", ZERO if planted else 1, 2)
    story.write(story.vm, 1)
    story.write(story.vm, 2, at=1)
    command.end = story.now()
    story.expect(Promise.SNAPSHOT, planted)


@both
def test_snapshot_changes(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1).end = 100
    story.snapshot("a@s", ZERO)
    story.read(story.open("a@s", "host1"), 1 if planted else ZERO)
    story.expect(Promise.SNAPSHOT, planted)


@both
def test_clone_sees_its_sibling(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.snapshot("a@s", 1)
    story.command("clone a@s b")
    story.command("clone a@s c")
    story.write(story.open("b", "host0"), 2)
    story.read(story.open("c", "host0"), 2 if planted else 1)
    story.expect(Promise.CLONES, planted)


@both
def test_rollback_keeps_a_later_write(planted: bool) -> None:
    story = Story()
    story.snapshot("a@s", ZERO)
    story.write(story.vm, 1)
    story.command("disk rollback a@s", DONE if planted else REFUSED)
    story.read(story.open("a", "host1"), 1)
    story.expect(Promise.CLONES, planted)


@both
def test_refused_write_appears(planted: bool) -> None:
    story = Story()
    story.status(story.write(story.vm, 1, "ENOSPC").end, 0.9)
    story.read(story.vm, 1 if planted else ZERO)
    story.expect(Promise.OVERLOAD, planted)


@both
def test_long_trim_that_was_refused_appears(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.command("snapshot create a@s")
    story.write(story.vm, ZERO, "ENOSPC").last = 2049
    story.status(story.now(), 0.9)
    story.read(story.vm, ZERO if planted else 1)
    story.expect(Promise.FRESH, planted)


@both
def test_trim_is_refused(planted: bool) -> None:
    story = Story()
    story.snapshot("a@s", ZERO)
    story.write(story.vm, ZERO, "ENOSPC").last = 8 if planted else 7
    story.status(story.now(), 0.9)
    story.expect(Promise.OVERLOAD, planted)


@both
def test_trim_of_a_disks_own_sector_is_refused(planted: bool) -> None:
    story = Story()
    if not planted:
        story.snapshot("a@s", ZERO)
    story.status(story.write(story.vm, ZERO, "ENOSPC").end, 0.9)
    story.expect(Promise.OVERLOAD, planted)


@both
def test_read_fails(planted: bool) -> None:
    story = Story()
    story.snapshot("a@s", ZERO)
    link = story.open("a@s", "host0")
    if not planted:
        story.command("snapshot rm a@s --force")
    story.read(link).outcome = "EIO"
    story.expect(Promise.NO_ERRORS, planted)


@both
@pytest.mark.parametrize("what, promise", [("health is ok", Promise.PROGRESS),
                                           (TIDY, Promise.LEFTOVERS), (EMPTY, Promise.SPACE),
                                           (CLEARED, Promise.SPACE)])
def test_demand_is_not_met(planted: bool, what: str, promise: Promise) -> None:
    story = Story()
    story.events.append(Demand(what, 0, 120, met=not planted))
    story.expect(promise, planted)


@both
def test_data_is_reported_as_zeros(planted: bool) -> None:
    story = Story()
    sent = story.write(story.vm, 1)
    status = story.read(story.vm, ZERO)
    status.kind = "status"
    if not planted:
        sent.end = status.end
    story.expect(Promise.STATUS, planted)


@both
def test_export_of_a_running_disk_is_of_two_instants(planted: bool) -> None:
    story = Story()
    command = story.command("disk export a /f", UNANSWERED)
    story.write(story.vm, 1)
    story.write(story.vm, 2, at=1)
    command.end = story.now()
    story.read(story.open("a@f", ""), ZERO if planted else 1, 2)
    story.expect(Promise.BACKUPS, planted)


@both
def test_killed_import_leaves_half_a_disk(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.snapshot("a@s", 1)
    story.command("disk export a@s f")
    story.command("disk import b f", UNANSWERED)
    story.read(story.open("b", "host0"), ZERO if planted else 1)
    story.expect(Promise.BACKUPS, planted)


@both
def test_write_acknowledged_while_other_machines_had_no_power(planted: bool) -> None:
    story = Story()
    story.events[0] = Shape(copies=2, nodes=3, epoch=1000)
    sent = story.write(story.vm, 1)
    start = 1000 + sent.start - SKEW * (1.1 if planted else 0.9)
    machines: list[Event] = [Fault("power loss", [f"node {name}"], start, 2000) for name in "ab"]
    found = [promise for promise, _ in judge([story.events], machines).violations
             if promise not in story.untold]
    assert found == [Promise.COPIES] * planted


@both
@pytest.mark.parametrize("outcome", [DONE, UNANSWERED])
def test_destination_takes_the_disk_after_the_cancel(planted: bool, outcome: str) -> None:
    story = Story()
    story.command("disk migrate a --to host1")
    destination = story.open("a", "host1")
    story.command("disk migrate a --cancel", DONE if planted else UNANSWERED)
    story.write(story.vm, 1)
    story.write(destination, 2, outcome)
    story.read(story.open("a", "host2"), 2)
    story.expect(Promise.ONE_WRITER, planted)


@both
@pytest.mark.parametrize("answer", ["", "disk a has already moved to host2, so"])
def test_write_under_way_does_not_outlast_a_cancel(planted: bool, answer: str) -> None:
    story = Story()
    story.command("disk migrate a --to host1")
    destination = story.open("a", "host1")
    first = story.write(destination, 1, UNANSWERED)
    if not planted:
        answer = "no manager answers"
    story.command("disk migrate a --cancel", REFUSED if answer else DONE, answer)
    story.write(story.vm, 2)
    first.end = story.now()
    story.write(destination, 3)
    story.expect(Promise.ONE_WRITER, planted)


@both
def test_source_writes_on_after_a_cancel_that_came_too_late(planted: bool) -> None:
    story = Story()
    story.command("disk migrate a --to host1")
    destination = story.open("a", "host1")
    first = story.write(destination, 1)
    story.command("disk migrate a --cancel", REFUSED, "disk a has already moved to host1, so")
    if planted:
        first.end = story.now()
    story.write(story.vm, 2)
    if not planted:
        first.end = story.now()
        story.write(destination, 3)
    story.expect(Promise.ONE_WRITER, planted)


@both
@pytest.mark.parametrize("promise", [Promise.ONE_WRITER, Promise.FRESH])
def test_connection_outlives_a_rollback(planted: bool, promise: Promise) -> None:
    story = Story()
    story.snapshot("a@s", ZERO)
    command = story.command("disk rollback a@s")
    sent = story.read(story.vm, ZERO) if promise is Promise.FRESH else story.write(story.vm, 1)
    if not planted:
        command.end = sent.end
    story.expect(promise, planted)


@both
def test_write_of_a_guest_that_was_cut_off_appears_after_the_reset(planted: bool) -> None:
    story = Story()
    story.snapshot("a@s", ZERO)
    command = story.command("disk reset a --to a@s --force")
    story.write(story.vm, 1, UNANSWERED)
    command.end = story.now()
    story.read(story.open("a", "host1"), 1 if planted else ZERO)
    story.expect(Promise.CLONES, planted)


@both
@pytest.mark.parametrize("line", ["disk rollback a@s", "disk reset a --to a@s --force"])
@pytest.mark.parametrize("restarted", [False, True])
def test_old_guest_reconnects_after_a_rollback(planted: bool, line: str, restarted: bool) -> None:
    story = Story()
    story.snapshot("a@s", ZERO)
    if restarted:
        story.vm.end, story.vm.dropped = story.now(), True
        story.events.append(Fault("kill", ["host0"], story.now(), story.now()))
    story.command(line)
    story.command("disk attach a --host host0", REFUSED if planted else DONE)
    story.open("a", "host0")
    story.expect(Promise.BARRED, planted)


@both
def test_snapshot_is_taken_after_its_command_gave_up(planted: bool) -> None:
    story = Story()
    story.command("snapshot create a@s", UNANSWERED, f"{OPEN} {STILL_OPEN}")
    story.write(story.vm, 1)
    story.command("snapshot create a@s", REFUSED, TAKEN)
    story.read(story.open("a@s", "host1"), 1 if planted else ZERO)
    story.expect(Promise.SNAPSHOT, planted)


@both
def test_shrunk_part_returns_when_the_disk_grows_again(planted: bool) -> None:
    story = Story()
    story.snapshot("a@s", ZERO)
    story.write(story.vm, 1, at=1)
    story.command("disk rollback a@s")
    story.read(story.open("a", "host1"), ZERO, 1 if planted else ZERO)
    story.expect(Promise.CLONES, planted)


@both
def test_write_is_lost_in_a_renaming(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.command("disk rename a a.r0")
    story.read(story.open("a.r0", "host0"), ZERO if planted else 1)
    story.expect(Promise.DURABLE, planted)


@both
@pytest.mark.parametrize("export", ["b", "b@t"])
def test_restore_misses_a_trim(planted: bool, export: str) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.snapshot("a@s", 1)
    story.write(story.vm, ZERO)
    story.snapshot("a@t", ZERO)
    for line in ("export-diff a@s f", "export-diff a@t g --from s", "import-diff b f",
                 "import-diff b g"):
        story.command(f"disk {line}")
    story.read(story.open(export, "host0"), 1 if planted else ZERO)
    story.expect(Promise.BACKUPS, planted)


@both
@pytest.mark.parametrize("connected", [False, True])
def test_a_migrations_source_is_followed_on_its_host(planted: bool, connected: bool) -> None:
    story = Story()
    story.command("disk migrate a --to host1")
    story.write(destination := story.open("a", "host1"), 1)
    destination.end = story.now()
    story.vm.end = story.vm.end if connected else story.now()
    story.command("disk attach a --host host0", REFUSED if planted else DONE)
    story.open("a", "host0")
    story.expect(Promise.BARRED, planted)
