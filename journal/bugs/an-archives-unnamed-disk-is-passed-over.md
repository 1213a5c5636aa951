# An archive's raw disk was passed over for some other member

**Found by.** An independent test of set-up, by a model.

**How it showed.** An archive of `rootfs.ext4` and `seed.img` imported the seed, and one of `system.qcow2` and `data.dd` only the
first. Both exited 0.

**Cause.** A raw member counted as a disk only by its ending.

**Fix.** A member counts if it starts with a partition table or a file system. One that has no mark counts if it is whole sectors
and at least 64 KiB. One that is packed is unpacked, and judged by what it holds. CDs, firmware and saved memory, known by their endings, never count.
Nor do kernels and their cpio archives, known by their marks.

**Cost.** An archive with a large file of some other kind beside its disk must be unpacked first. Packed members take time and room to look into.

**A first fix** judged a packed member by its size alone. That passed over a compressed disk that was smaller than the first, and refused a large `initrd.gz`.

**Test.** `tests/cluster/test_image_files.py`: `test_no_disk_in_an_archive_is_passed_over`, `test_a_smaller_disk_with_no_mark_is_not_passed_over` and
`test_what_boots_or_describes_a_disk_is_no_second_disk`.

**Tried, or set aside.** Counting by contents alone would refuse every OVA that carries an installer: a hybrid ISO has an MBR.
