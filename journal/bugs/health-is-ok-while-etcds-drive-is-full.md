# Health was `ok` while a member of etcd had no room

**Found by.** A model's report, without a script.

**How it showed.** A member's data was put on a small file system, which was then filled. A lone member took four more commands with health `ok`, and exited at the fifth, when its database had to grow.
One of three exited at the first. Health changed only then, so an operator could have stopped another member on the word `ok`.

**Cause.** Nobody looked. etcd does not report its free space.

**Fix.** Each manager looks, once a second and on a thread that nothing waits for, at the file systems of the members whose address has its own host. It tells the other managers. Under 64 MiB, which is
one file of etcd's log, health is `degraded`. Older managers ignore the new field.

Beside a member with no manager at its address, the process that sees it through to its vote stays on, looks in the same way, and tells the managers.

**Still so.** Nothing of Millpond's runs beside an etcd that the operator runs, so nobody looks there. A full file system shows after up to three seconds.

**Rejected.** Stopping a member that has no room: it may go on for long in pages that it has freed. A note in etcd: that write can be the one that ends it.

**Test.** `test_health_is_not_ok_while_a_members_file_system_is_full`.
