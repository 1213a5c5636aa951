# An archive's raw disk was passed over for some other member

**Found by.** An independent test of set-up, by a model.

**How it showed.** An archive of `rootfs.ext4` and `seed.img` imported the seed, and one of `system.qcow2` and `data.dd` only the
first. Both exited 0.

**Cause.** A raw member counted as a disk only by its ending.

**Fix.** A member counts if it starts with a partition table or a file system. One that has no mark counts if it is whole sectors
and at least 64 KiB, or packed and larger than the disk that would be taken. CDs, firmware and saved memory, known by their endings, never count.

**Cost.** An archive with a large file of some other kind beside its disk must be unpacked first. A smaller compressed disk with no
image's ending is still passed over: `test_a_smaller_disk_with_no_mark_is_not_passed_over` has that case as an expected failure.

**Test.** `tests/cluster/test_image_files.py`: `test_no_disk_in_an_archive_is_passed_over`.

**Tried, or set aside.** Counting by contents alone would refuse every OVA that carries an installer: a hybrid ISO has an MBR.
