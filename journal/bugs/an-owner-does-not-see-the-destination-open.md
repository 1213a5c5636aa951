# An owner does not see a migration's destination open the disk

**Symptom.** With real processes, the first version of attachments stalled most live migrations for up to two minutes. The destination's first write
closed its connection with "the migration of disk vm has been cancelled, or is over", 40 times a second, while `disk info` showed the migration under way.

**Cause.** The destination's host commits its attachment as next, and tells nobody. The owner gave way by editing its own copy of the record, in which that attachment
was still idle, so the edit threw. An edit that is committed meets a newer record and is run again, but one that throws never gets that far. Reads worked, since they ask only
whether the migration is pending, and the manager had told the owner of that. The stall ended whenever something else made the owner read its record.

**Fix.** `OwnedDisks::give_way` reads the record first. It is one read for each migration.

**Test.** `tests/cluster/test_migration.py`: `test_a_vm_started_twice_has_one_writer_for_good` failed. `test_qemu_migrates_there_and_back` passed, in 133 s, since QEMU retries
for 300 s. It now also requires that no connection was closed. Found by a model.

**Lesson.** A refusal that rests on a cached record is not checked by a commit.
