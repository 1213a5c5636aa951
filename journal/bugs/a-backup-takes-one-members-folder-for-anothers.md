# A backup took one member's folder for another's

**Found by.** An independent test of clusters made as the manual says, by a model.

**How it showed.** `metadata backup --from-stopped b`, run on a, exited 0 with a's older data and called it b's.

**Cause.** Installed members all have one path. The command asked only whether b was running. `metadata restore --name` had the same mistake.

**Fix.** The machine must have that member's name or its address. A first form asked for the address alone, and an independent test, by a model, showed that this refused a rescue system.

**Test.** `test_a_folder_is_not_taken_for_that_of_another_machines_member`.
