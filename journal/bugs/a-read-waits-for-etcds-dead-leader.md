# A read waits for etcd's dead leader

**Found by.** The managers' logs in `bench/whole-site rack-unpowered`: "no second member of etcd confirms a read", half a second and 4.5 s after the election had ended.

**Cause,** by reading. A read goes to two members. During an election the second may refuse at once, while the first answers once there is a leader. Only the third was then asked, which was the dead leader.
The read failed at its timeout, and that turned the manager to the next member, which could be the dead one too. Commits then hung there for 0.5 s, and were in doubt.

**Fix.** Once all have been asked and one is slow, the first that was unavailable is asked once more. Not turning to another member would have left the wait. It costs one more request, in that case alone.

**Test.** `Store.AsksAgainAMemberThatFailedWhileTheThirdIsSilent`.
