# `disk export X -` left a file named `-`

**Found by.** A trial as an operator, by a model.

**How it showed.** It exited 0 and piped nothing, while for `export-diff` a dash is standard output.

**Fix.** A dash streams raw. `qemu-img` needs a file that it can seek in, so the backups' NBD client reads 32 MiB at a time. Other
formats are refused, and so is a terminal. `disk import X -` reads the pipe into a sparse scratch file, and goes on as for any file.
`metadata backup -` had the same fault, and is refused.

**Rejected.** Streaming an import straight into the disk: it works only for raw, a disk needs its size first, and the checks of
`--sha256` and of a cut partition table would come after the copy.

**Test.** `test_an_export_to_a_pipe`, `test_an_import_from_a_pipe`, `test_a_backup_of_the_metadata_makes_no_file_named_dash`.
