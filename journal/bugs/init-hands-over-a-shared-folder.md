# `init` printed a step that gave `/` or `/var/lib` to the service's user

**Found by.** An independent test of set-up, by a model.

**How it showed.** With `--pool /millpond-pool`, which did not exist yet, the steps to run included `sudo install -d -o millpond
/`.

**Cause.** A path that did not exist was taken for a file, and the folder around a file was handed over.

**Fix.** Such a path is a directory, as it was already for `--drives`. A file that exists is handed over by itself. So only what
the operator has named changes owner.

**Cost.** A new `--log` or `--pool` that was meant as a file becomes a directory that holds one. Existing configurations mean what
they did.

**Test.** `tests/cluster/test_setup_inputs.py`: `test_init_hands_over_no_folder_that_was_not_named`.

**Tried, or set aside.** Refusing a named directory that holds other things, such as `--data /srv`. It cannot be told from a
reinstalled machine's, or a trial's, so it is still handed over.
