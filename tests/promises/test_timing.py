"""The checker finds waits that are too long for a drill."""

import pytest

from .findings import Promise
from .record import DRILL, SLOW, Fault
from .story import Story, both


@both
@pytest.mark.parametrize("kind", ["kill", SLOW])
def test_a_failed_node_holds_up_a_write(planted: bool, kind: str) -> None:
    story = Story()
    sent = story.write(story.vm, 1)
    sent.end = sent.start + (0.11 if planted else 0.09)
    story.events += [Fault(what, ["node1"], sent.start, sent.start + 5) for what in (DRILL, kind)]
    story.expect(Promise.PAUSE, planted)


@both
def test_a_failed_hosts_disk_is_late(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    sent = story.write(story.open("a", "host1"), 2)
    story.events.append(Fault(DRILL, ["host0"], sent.end - (3.1 if planted else 2.9), sent.end + 2))
    story.expect(Promise.FAILOVER, planted)


@both
def test_a_failed_rack_holds_up_another_racks_write(planted: bool) -> None:
    story = Story()
    sent = story.write(story.vm, 1)
    sent.end = sent.start + 0.2
    rack = ["etcd0", "node0", "host2" if planted else "host0"]
    story.events.append(Fault(DRILL, rack, sent.start - 0.1, sent.start + 0.3))
    story.expect(Promise.PAUSE, planted)
