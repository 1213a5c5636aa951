# An old save passed with newer XML

**Found by.** An independent test against public reports and outside interfaces, by a model.

**How it showed.** `virsh restore OLD --xml FILE`, with XML from a later run that was also saved, resumed the old memory on the later disk.

**Cause.** libvirt gives hooks that XML in place of the save's, and does not name the file.

**Fix.** libvirt has the save open while it runs the hook. The hook reads its header through `/proc`, and refuses XML with another stamp.

**Another run's stamp.** `virsh save-image-define` overwrites the only place where a save says whose it is. So a voucher now carries a checksum of the save's last 4 MiB, which hold the registers and clocks, and a restore must match it.
libvirt has closed the file before the hook runs, so the service notes its name from libvirt's helper while it is written. A file that root cannot read is opened as its owner. A save that the service missed, or in a folder that root cannot enter, has no checksum and is judged by its stamp alone:
refusing those would refuse good saves whenever the service is slow. The test is `test_an_old_save_does_not_pass_with_a_later_saves_stamp_written_into_it`.

**A save that root cannot open,** as on NFS, was judged by the XML alone. The hook now borrows libvirt's own descriptor, with `pidfd_getfd`, and refuses the restore if that fails too. The test takes root's capabilities away; NFS itself was not tried.

**What remains.** Of a save with no checksum, nothing but its XML was ever seen. Copied, or with another title, it must restore; an older one with that XML written into it differs only in its memory.
That holds for all saves of earlier releases. `test_a_save_that_the_service_missed_lends_no_older_one_its_stamp` was expected to fail. No cure was tried for sparse saves, which have no helper to follow.

With `--bypass-cache`, a save of under 1 MiB fits in a pipe, and libvirt has closed it before the hook runs. Only the tests' boot sector makes one so small.

**Test.** `test_an_old_save_does_not_pass_with_a_later_runs_xml` and `test_a_save_that_root_cannot_open_is_checked_against_its_xml`.

**Since.** The hook refuses this: see [libvirt-refusals.md](../libvirt-refusals.md).
