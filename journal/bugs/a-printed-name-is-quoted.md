# `--qemu` quotes a name with a tilde

**Symptom.** `qemu-system-x86_64 $(millpond disk attach desk --qemu)` failed with `Invalid parameter ''driver'` on any host without `open_by_name`. In 0.6.0 it did so for tokens and snapshots.

**Cause.** `shell_word` quoted any word with a `~`, and a shell removes no quotes from what `$(...)` gives. Every printed name now has one.

**Fix.** A tilde needs quotes only where a shell would expand it: at the start, or after `=` or `:`.

**Test.** `tests/cluster/test_migration.py`: `test_qemu_migrates_there_and_back[printed]` and `[token]`. Their first version parsed the output with `shlex.split`, which hid the bug.
`tests/guest/run`, a real shell script, found it. Found by a model.
