"""The checker finds waits that are too long for a drill."""

from .findings import Promise
from .record import DRILL, Fault
from .story import Story, both


@both
def test_a_failed_node_holds_up_a_write(planted: bool) -> None:
    story = Story()
    sent = story.write(story.vm, 1)
    sent.end = sent.start + (0.11 if planted else 0.09)
    story.events.append(Fault(DRILL, ["node1"], sent.start, sent.start + 5))
    story.expect(Promise.PAUSE, planted)


@both
def test_a_failed_hosts_disk_is_late(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    sent = story.write(story.open("a", "host1"), 2)
    story.events.append(Fault(DRILL, ["host0"], sent.end - (3.1 if planted else 2.9), sent.end + 2))
    story.expect(Promise.FAILOVER, planted)
