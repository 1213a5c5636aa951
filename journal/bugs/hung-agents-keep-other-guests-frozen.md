# Hung agents kept other guests frozen after the service had died

**Found by.** An independent test of [the fix that caused it](freezes-take-all-of-libvirts-workers.md), by a model.

**How it showed.** Six of eight agents hung, and the service was killed. `libvirt thaw` reached the other two guests after 32 s.

**Cause.** Thaws of marks that were left over had four places, and a hung one keeps its place for 30 s.

**Fix.** They share twelve places with the freezes, which still take eight at most. So all the guests that one run can leave frozen are thawed at once.

**Cost.** Many hung thaws now hold up freezes too, whose snapshots are then taken unfrozen, with the warning. Twelve of them still hold up another thaw.

**Test.** `test_no_late_thaw_waits_for_the_hung_agents_of_the_services_last_run` in `tests/cluster/test_libvirt_freezes.py`.
