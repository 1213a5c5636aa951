"""The checker finds an opening that no attachment allows, and an attachment that is lost."""

import json

import pytest

from .findings import Promise
from .holds import LETTING_GO
from .record import (CALM, DONE, ID_DIGITS, IN_USE, REFUSED, RELAYED, TOOL, UNANSWERED, UNATTACHED,
                     UPGRADE, VM, Connection, Demand, Fault)
from .stamp import ZERO
from .story import Story, both

FIRST, SECOND = "1" * ID_DIGITS, "2" * ID_DIGITS
BUSY = "that name has a connection already"


class Attached(Story):
    """Its VM came by a printed name."""

    def __init__(self, kind: str = VM) -> None:
        super().__init__()
        self.untold.clear()
        self.events.remove(self.vm)
        self.kinds: dict[str, str] = {}
        self.attach(FIRST, kind)
        self.vm = self.come(FIRST)

    def attach(self, token: str, kind: str = VM, host: str = "host0", line: str = "") -> None:
        words = (line or f"disk attach a --host {host}").split()
        self.kinds[token] = kind
        self.command(f"{' '.join(words)} --json",
                     output=json.dumps([{"export": f"{words[2]}~{token}", "host": host}]))

    def come(self, token: str, host: str = "host0", refusal: str = "",
             export: str = "a") -> Connection:
        link = self.open(export, host, token=token)
        link.kind = self.kinds.get(token, VM)
        link.proxied = link.relayed
        if refusal:
            link.opened, link.end, link.error = None, self.now(), f"handshake: server {refusal}"
        return link

    def close(self, link: Connection, dropped: bool = False, goodbye: bool = False) -> None:
        link.end, link.dropped, link.left, link.let_go = self.now(), dropped, goodbye, goodbye
        for _ in range(int(LETTING_GO)):
            self.now()


@both
@pytest.mark.parametrize("token, host, export", [("", "host0", "a"), (SECOND, "host0", "a"),
                                                 (FIRST, "host1", "a"), (FIRST, "host0", "b")])
def test_disk_opens_with_no_attachment(planted: bool, token: str, host: str, export: str) -> None:
    story = Attached()
    story.command("disk create b --size 4096")
    story.close(story.vm)
    story.come(token, host, "" if planted else UNATTACHED, export)
    story.expect(Promise.ADMITTED, planted)


@both
def test_snapshot_opens_by_its_plain_name(planted: bool) -> None:
    story = Attached()
    story.command("snapshot create a@s")
    story.attach("5", TOOL, line="disk attach a@s --host host0")
    story.come("" if planted else "5", "host1", export="a@s")
    story.expect(Promise.ADMITTED, planted)


def test_plain_name_opens_in_an_upgrade() -> None:
    story = Attached()
    story.close(story.vm)
    calm = story.come("").start + 1
    story.events += [Fault(UPGRADE, [], 0, 1), Demand(CALM, calm, calm, True)]
    story.expect(Promise.ADMITTED, planted=True)


@both
@pytest.mark.parametrize("kind", [VM, TOOL, RELAYED])
@pytest.mark.parametrize("line", ["disk detach a --force", "disk attach a --host host1 --force",
                                  "disk rollback a@s", "disk reset a --to a@s",
                                  "disk rename a a.r0"])
def test_name_opens_after_a_command_has_ended_it(planted: bool, kind: str, line: str) -> None:
    story = Attached(kind)
    story.command("snapshot create a@s")
    story.close(story.vm)
    story.attach(SECOND, kind)
    story.command(line, DONE if planted else REFUSED)
    story.come(SECOND)
    story.expect(Promise.BARRED, planted)


@both
def test_forced_attach_spares_no_relayed_client(planted: bool) -> None:
    story = Attached(RELAYED if planted else VM)
    story.close(story.vm, dropped=True)
    story.command("disk attach a --host host0 --force")
    story.come(FIRST)
    story.expect(Promise.BARRED, planted)


@both
def test_name_that_has_ended_is_printed_again(planted: bool) -> None:
    story = Attached(TOOL)
    story.close(story.vm)
    story.command("disk detach a --force" if planted else "disk detach a")
    story.attach(FIRST, TOOL)
    story.expect(Promise.BARRED, planted)


@both
def test_name_opens_after_its_host_has_denied_it(planted: bool) -> None:
    story = Attached()
    story.attach(SECOND)
    story.come(SECOND, refusal=UNATTACHED if planted else BUSY)
    story.close(story.vm)
    story.come(SECOND)
    story.expect(Promise.BARRED, planted)


@both
def test_vm_comes_back_after_its_goodbye(planted: bool) -> None:
    story = Attached(VM if planted else RELAYED)
    story.close(story.vm, goodbye=True)
    story.come(FIRST)
    story.expect(Promise.BARRED, planted)


@both
def test_vm_comes_back_after_another_has_opened(planted: bool) -> None:
    story = Attached()
    story.close(story.vm)
    story.attach(SECOND, VM if planted else TOOL)
    story.close(story.come(SECOND))
    story.come(FIRST)
    story.expect(Promise.BARRED, planted)


@both
def test_idle_tool_comes_back_after_another_has_written(planted: bool) -> None:
    story = Attached(TOOL)
    story.write(story.vm, 1)
    story.close(story.vm)
    if not planted:
        story.come(FIRST)
    story.attach(SECOND, TOOL)
    story.write(story.come(SECOND), 2)
    story.come(FIRST)
    story.expect(Promise.BARRED, planted)


@both
@pytest.mark.parametrize("has_written", [False, True])
def test_tool_writes_though_another_has_since_it_opened(planted: bool, has_written: bool) -> None:
    story = Attached(TOOL)
    if has_written:
        story.write(story.vm, 1)
    story.close(story.vm, dropped=True)
    again = story.come(FIRST)
    story.attach(SECOND, TOOL)
    story.write(story.come(SECOND), 2)
    story.write(again, 3, DONE if planted else "EPERM")
    story.expect(Promise.ONE_WRITER, planted)


@both
def test_destination_comes_after_the_cancel(planted: bool) -> None:
    story = Attached()
    story.attach(SECOND, host="host1", line="disk migrate a --to host1")
    story.command("disk migrate a --cancel", DONE if planted else UNANSWERED)
    story.come(SECOND, "host1")
    story.expect(Promise.BARRED, planted)


@both
@pytest.mark.parametrize("kind", [VM, RELAYED])
def test_name_has_two_connections(planted: bool, kind: str) -> None:
    story = Attached(kind if planted else TOOL)
    story.come(FIRST)
    story.read(story.vm, ZERO)
    story.expect(Promise.SINGLE, planted)


@both
def test_second_process_opens_a_vms_name(planted: bool) -> None:
    story = Attached()
    story.close(story.vm, dropped=True)
    story.come(FIRST, refusal="" if planted else BUSY).second_process = True
    story.expect(Promise.SINGLE, planted)


@both
@pytest.mark.parametrize("kind", [VM, TOOL, RELAYED])
def test_attachment_is_lost_in_a_restart(planted: bool, kind: str) -> None:
    story = Attached(kind)
    story.events.append(Fault("kill", ["host0"], story.now(), story.now()))
    story.close(story.vm, dropped=True)
    story.command("disk detach a --force", REFUSED if planted else DONE)
    story.come(FIRST, refusal=UNATTACHED)
    story.expect(Promise.HELD, planted)


@both
def test_attach_elsewhere_ends_it_only_if_its_host_is_silent(planted: bool) -> None:
    story = Attached(RELAYED)
    story.close(story.vm)
    story.events.append(Fault("freeze", ["host2" if planted else "host0"], story.now(), 1000))
    story.attach(SECOND, host="host1")
    story.come(FIRST, refusal=UNATTACHED)
    story.expect(Promise.HELD, planted)


@both
def test_vm_that_hung_up_is_lost_with_no_other_client(planted: bool) -> None:
    story = Attached()
    story.close(story.vm, goodbye=not planted)
    story.come(FIRST, refusal=UNATTACHED)
    story.expect(Promise.HELD, planted)


@both
def test_vm_that_hung_up_keeps_its_disk(planted: bool) -> None:
    story = Attached(VM if planted else RELAYED)
    story.close(story.vm)
    story.command("disk rm a", REFUSED, f"disk a is {IN_USE} on host0")
    story.expect(Promise.VANISHED, planted)


@both
@pytest.mark.parametrize("flaw", ["gone", "tool"])
def test_tool_is_denied_beside_no_writer(planted: bool, flaw: str) -> None:
    story, flaw = Attached(TOOL if planted and flaw == "tool" else VM), flaw * planted
    if flaw == "gone":
        story.close(story.vm)
    story.attach(SECOND, TOOL)
    story.write(story.come(SECOND), 1, "EPERM")
    story.expect(Promise.NO_ERRORS, planted)


@both
def test_tool_is_denied_after_both_of_a_rivals_connections(planted: bool) -> None:
    story = Attached(TOOL)
    story.write(story.vm, 1)
    story.close(story.come(FIRST), goodbye=True)
    if planted:
        story.close(story.vm, goodbye=True)
    story.attach(SECOND, TOOL)
    story.write(story.come(SECOND), 2, "EPERM")
    story.expect(Promise.NO_ERRORS, planted)


@both
@pytest.mark.parametrize("kind", [VM, RELAYED])
def test_tool_is_denied_for_a_connection_that_was_replaced(planted: bool, kind: str) -> None:
    story = Attached(kind)
    story.close(story.come(FIRST), goodbye=True)
    if not planted:
        story.vm.opened = story.now()  # It came first, and was served last.
    story.close(story.vm, dropped=True)
    story.attach(SECOND, TOOL)
    story.write(story.come(SECOND), 1, "EPERM")
    story.expect(Promise.NO_ERRORS, planted)


@both
def test_name_only_reads_though_the_writer_had_gone(planted: bool) -> None:
    story = Attached()
    if not planted:
        story.attach(SECOND, RELAYED)
    story.close(story.vm, goodbye=True)
    if planted:
        story.attach(SECOND, RELAYED)
    (reader := story.come(SECOND)).read_only = True
    story.write(reader, 1, "EPERM")
    story.expect(Promise.NO_ERRORS, planted)
