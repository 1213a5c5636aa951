"""The checker finds what clients with tokens, and their tunnels, must not be let do."""

import pytest

from .findings import Promise
from .record import DONE, REFUSED, UPGRADE, Fault
from .stamp import ZERO
from .story import Story, both


def tunnelled() -> Story:
    story = Story()
    story.vm.token, story.vm.proxied = "old", True
    story.write(story.vm, 1)
    return story


@both
def test_old_tunnel_delivers_late(planted: bool) -> None:
    """Only its own client's return closes it."""
    story = tunnelled()
    story.write(story.vm, 2, "unanswered")
    story.vm.end = story.now()
    new = story.open("a", "host0", token="old" if planted else "reader")
    story.read(new, 1)
    story.read(new, 2)
    story.expect(Promise.ONE_WRITER, planted)


@pytest.mark.parametrize("token, read_only, is_upgraded, planted", [
    ("reader", True, False, False), ("reader", True, True, True), ("old", True, False, True),
    ("writer", False, False, True)])
def test_remote_clients_close_comes_late(
    token: str, read_only: bool, is_upgraded: bool, planted: bool
) -> None:
    story = tunnelled()
    story.vm.proxied, story.vm.remote = False, True
    story.write(story.vm, 2, "unanswered")
    story.vm.end = story.now()
    new = story.open("a", "host0", token=token)
    new.read_only = read_only
    story.events.append(Fault(UPGRADE, [], 0, 0 if is_upgraded else story.now()))
    story.read(new, 1)
    story.read(new, 2)
    story.expect(Promise.ONE_WRITER, planted)


@both
@pytest.mark.parametrize("host", ["host0", "host2"])
def test_token_comes_back_after_another_has_written(planted: bool, host: str) -> None:
    story = tunnelled()
    story.vm.end, story.vm.left = story.now(), True
    if planted:
        story.write(taker := story.open("a", "host1"), 2)
        taker.end = story.now()
    story.command(f"disk attach a --host {host}")
    story.open("a", host, token="old")
    story.expect(Promise.BARRED, planted)


@both
def test_token_outlives_a_rollback(planted: bool) -> None:
    story = tunnelled()
    story.snapshot("a@s", 1)
    story.vm.end, story.vm.left = story.now(), True
    story.command("disk rollback a@s", DONE if planted else REFUSED)
    story.open("a", "host0", token="old")
    story.expect(Promise.BARRED, planted)


@both
def test_two_clients_on_one_host_write_in_turn(planted: bool) -> None:
    story = tunnelled()
    story.write(story.open("a", "host0"), 2, DONE if planted else "EPERM")
    story.write(story.vm, 3)
    story.expect(Promise.ONE_WRITER, planted)


@both
@pytest.mark.parametrize("flaw", ["goodbye", "reader"])
def test_only_writer_is_denied(planted: bool, flaw: str) -> None:
    story, flaw = Story(), flaw * planted
    story.vm.token, story.vm.let_go = "old", flaw == "goodbye"
    story.read(story.vm, ZERO) if flaw == "reader" else story.write(story.vm, 1)
    story.vm.end = story.now()
    story.write(story.open("a", "host0"), 2, "EPERM")
    story.expect(Promise.NO_ERRORS, planted)
