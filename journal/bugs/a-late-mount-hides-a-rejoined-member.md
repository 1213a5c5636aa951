# A member of etcd rejoined under its mount point, and the mount then hid its commits

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Machines were rebooted in turn, with etcd's drive mounted seconds after the member's start. Health was `ok`. After the next power cut there was no quorum, and a backup from the folders lacked a disk.

**Cause.** A member that found an empty folder rejoined there, and etcd went on in its open files. Only nodes kept a note of their mounts.

**Fix.** A member keeps that note too, beside its certificate, and waits for the mount. In case it has no note yet, the process that promotes it stays, and stops it if its folder is covered.

**Cost.** That small process now runs beside every member.

**Tests.** `test_a_member_waits_for_the_mount_that_it_last_ran_on` and `test_a_member_stops_once_its_folder_is_covered`.
