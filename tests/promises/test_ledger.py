"""The checker finds commands whose answers were not true."""

import json

import pytest

from .findings import Promise
from .record import (CALM, DONE, LOOKALIKE, OPEN, REFUSED, STILL_OPEN, TIDY, UNANSWERED, Command,
                     Demand)
from .story import Story, both


def disk(name: str = "a", **facts: object) -> dict[str, object]:
    return {"name": name, "size": 4096, "owner": None, "limits": {"weight": 1, "iops": None},
            **facts}


@both
@pytest.mark.parametrize("line, outcome, listed", [
    ("disk rm a", DONE, [disk()]),
    ("disk rm a", REFUSED, []),
    ("disk create b --size 4096", DONE, [disk()]),
    ("disk create b --size 4096", REFUSED, [disk(), disk("b")]),
    ("disk rename a a.r0", DONE, [disk()]),
    ("disk rename a a.r0", REFUSED, [disk("a.r0")]),
    ("disk resize a --size 8192", DONE, [disk()]),
    ("disk resize a --size 8192", REFUSED, [disk(size=8192)]),
    ("disk limit a --weight 2 --iops 0", DONE, [disk()]),
    ("disk limit a --weight 1 --iops 9", REFUSED, [disk(limits={"weight": 1, "iops": 9})]),
    ("disk attach a --host host1", DONE, [disk()]),
    ("disk attach a --host host1", REFUSED, [disk(owner="host1")])])
def test_listing_belies_a_command(planted: bool, line: str, outcome: str,
                                  listed: list[object]) -> None:
    story = Story()
    story.events.append(Demand(CALM, 0, story.now(), met=True))
    story.command("disk limit a --weight 1 --iops 0")
    story.command("disk detach a")
    story.command(line, outcome if planted else UNANSWERED)
    story.command("disk ls --json", output=json.dumps(listed))
    story.expect(Promise.COMMANDS, planted)


@both
def test_command_takes_effect_after_it_gave_up(planted: bool) -> None:
    story = Story()
    story.command("disk rm a", UNANSWERED, OPEN if planted else f"{OPEN} {STILL_OPEN}")
    story.command("disk ls --json", output=json.dumps([disk()]))
    story.command("disk ls --json", output="[]")
    story.expect(Promise.COMMANDS, planted)


@both
def test_clone_lacks_the_limits_of_its_image(planted: bool) -> None:
    story = Story()
    story.command("disk limit a --weight 3 --iops 9")
    story.command("snapshot create a@s")
    story.command("clone a@s b")
    clone = disk("b") if planted else disk("b", limits={"weight": 3, "iops": 9})
    story.command("disk info b --json", output=json.dumps(clone))
    story.expect(Promise.COMMANDS, planted)


@both
def test_removed_snapshot_is_listed(planted: bool) -> None:
    story = Story()
    story.command("snapshot create a@s")
    removal = story.command("snapshot rm a@s")
    listing = story.command("snapshot ls a --json", output='[{"name": "s"}]')
    if not planted:
        removal.end = listing.end
    story.expect(Promise.COMMANDS, planted)


@both
@pytest.mark.parametrize("line", ["disk rm a", "disk create a --size 4096", "clone a@s a",
                                  "disk resize a --size 512"])
def test_what_must_be_refused_succeeds(planted: bool, line: str) -> None:
    story = Story()
    story.snapshot("a@s", 0)
    story.command(line, DONE if planted else REFUSED)
    story.expect(Promise.COMMANDS, planted)


@both
def test_refusal_gives_a_false_reason(planted: bool) -> None:
    story = Story()
    story.command("disk rm a", REFUSED, f"there is no disk named {'a' if planted else 'b'}; see")
    story.expect(Promise.COMMANDS, planted)


@both
def test_new_connection_sees_the_old_size(planted: bool) -> None:
    story = Story()
    story.command("disk resize a --size 8192")
    story.open("a", "host0", sectors=8 if planted else 16)
    story.expect(Promise.COMMANDS, planted)


@both
@pytest.mark.parametrize("outcome", [REFUSED, UNANSWERED])
@pytest.mark.parametrize("line, listing, listed", [
    ("disk import b f", "disk ls", [disk(), disk("importing-a")]),
    ("disk import-diff b f", "disk ls", [disk(), disk("importing-a")]),
    ("disk export a g", "snapshot ls a", [{"name": "s"}, {"name": "exporting-a"}])])
def test_temporary_name_outlives_its_command(planted: bool, outcome: str, line: str, listing: str,
                                             listed: list[object]) -> None:
    story = Story()
    story.snapshot("a@s", 0)
    story.command("disk export a@s f")
    story.command(line, outcome)
    story.events.append(tidy := Demand(TIDY, story.now(), story.now(), met=True))
    seen = story.command(f"{listing} --json", output=json.dumps(listed))
    if not planted:
        tidy.end = seen.end
    story.expect(Promise.LEFTOVERS, planted)


@both
def test_later_import_does_not_excuse_a_leftover(planted: bool) -> None:
    story = Story()
    story.snapshot("a@s", 0)
    story.command("disk export a@s f")
    for made, name in (("b", "importing-a"), ("c", "importing-a" if planted else "importing-b")):
        command = story.command(f"disk import {made} f")
        command.end = story.command("disk ls imp --json", output=json.dumps([disk(name)])).end
    story.expect(Promise.LEFTOVERS, planted)


@both
def test_users_disk_is_taken_for_a_temporary(planted: bool) -> None:
    story, name = Story(), LOOKALIKE.partition("@")[0]
    story.command(f"disk create {name} --size 4096")
    story.command("disk ls imp --json", output=json.dumps([] if planted else [disk(name)]))
    story.expect(Promise.COMMANDS, planted)


@both
@pytest.mark.parametrize("line", ["disk attach a --host host1", "disk detach a", "disk rm a"])
def test_refused_command_detaches_the_disk_later(planted: bool, line: str) -> None:
    story = Story()
    refusal = story.command(line, REFUSED)
    story.command("disk info a --json", output=json.dumps(disk(owner="host0")))
    seen = story.command("disk info a --json", output=json.dumps(disk()))
    if not planted:
        refusal.end = seen.end
    story.expect(Promise.IDLE, planted)


@both
def test_host_detaches_a_disk_too_soon_after_its_client(planted: bool) -> None:
    story = Story()
    link = story.vm
    link.end = story.now()
    story.command("disk info a --json", output=json.dumps(disk(owner="host0")))
    seen = story.command("disk info a --json", output=json.dumps(disk()))
    seen.end = link.end + (59 if planted else 61)
    story.expect(Promise.IDLE, planted)


@both
def test_host_detaches_a_disk_that_has_just_awaited_a_client(planted: bool) -> None:
    story = Story()
    story.vm.start, story.vm.opened, story.vm.end = -100, -99, -98
    story.events[1] = Command("disk create a --size 4096".split(), -102, -101, DONE)
    attach = story.command("disk attach a --host host0 --json",
                           output=json.dumps([{"export": "a~1", "host": "host0"}]))
    story.command("disk info a --json", output=json.dumps(disk(owner="host0")))
    seen = story.command("disk info a --json", output=json.dumps(disk()))
    seen.end = attach.start + (59 if planted else 61)
    story.expect(Promise.IDLE, planted)


@both
def test_refused_opening_detaches_the_disk_later(planted: bool) -> None:
    story = Story()
    link = story.open("a", "host1")
    link.opened, link.end = None, story.now()
    link.error = "handshake: server policy prevents NBD_OPT_GO" if planted else ""
    story.command("disk info a --json", output=json.dumps(disk(owner="host0")))
    story.command("disk info a --json", output=json.dumps(disk()))
    story.expect(Promise.IDLE, planted)
