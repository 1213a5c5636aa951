# A finished export is thrown away if its disk was renamed, or no manager answers

**Found by** an independent test of that day's fixes, by a model.

**How it showed.** An export copied everything, exited 1 and deleted its file, since its disk had been renamed meanwhile, or the managers were away at its end.

**Cause.** The new check that a snapshot had not been replaced looked it up by name, after the copy.

**Fix.** A connection stays with its snapshot, and neither qemu-img nor a backup reconnects. So the check is made as soon as the connections are
surely open: at qemu-img's first progress, or before a backup's first read. A failure then costs no copying.

**Test.** `test_an_export_is_kept_if_its_disk_is_renamed_meanwhile`.
