# A raw disk passed for the qcow2 that its guest had written

**Found by.** A reading of the journal, by a model.

**How it showed.** A raw disk named `.img`, with a qcow2 at sector 0, was imported as that qcow2, with exit 0.

**Cause.** With no telling ending, the first bytes decided.

**Fix.** If over half of the file lies past the last cluster that has a reference count, the import asks for `--format`. Refusing every qcow2 named `.img` would refuse most cloud images.
An independent test, by a model, showed that a trimmed qcow2 has such a tail too. So a tail of zeros passes, and so does an image whose counts are marked as stale.

**What cannot be told.** A disk that its qcow2 mostly fills, or that is otherwise empty, is, byte for byte, a valid qcow2 with a free tail. Likewise a tar's volume that begins exactly between two files is a valid tar, and a changed image is a valid image.
No program can refuse one and take the other. `--format` and `--sha256` give it the missing fact.

**Test.** `test_a_raw_disk_whose_guest_wrote_a_qcow2_is_not_taken_for_that`.
