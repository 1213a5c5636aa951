# An export was readable by every user

**Found by.** An independent test of imports and exports, by a model.

**How it showed.** While an export into a file of mode 0600 ran, and after it was killed, the data lay in a file of 0644 in a
folder of 0755. A new export stayed 0644. A qcow2 could also put terminal escapes in an import's error.

**Cause.** The target's mode was copied last, and its group not at all. qemu-img's errors were passed on as they came.

**Fix.** The folder is 0700 and the file 0600. One that replaces a file takes its owner, group and mode; if the group cannot be
set, only the owner's part of the mode. Control characters in qemu-img's errors become `?`.

**Cost.** Another user cannot read a new export or backup until it is given to them.

**Test.** `tests/cluster/test_temporaries.py`: `test_an_export_is_no_more_readable_than_its_file`.
`tests/cluster/test_image_files.py`: `test_an_image_does_not_write_to_the_terminal`.
