# Imports failed on all installed machines but one

**Found by.** An independent test of clusters made as the manual says, by a model.

**How it showed.** `disk import` and `import-diff` were refused with "has no attachment", in 20 of 22 tries.

**Cause.** They took the least loaded host whose socket's path led somewhere. Installed hosts all have one path, so they attached on another machine and connected to their own.
No test saw it, since each gave every host its own path. Exports worked because a snapshot's name opens anywhere.

**Fix.** The hosts of this machine's file, and the one that is named as the machine is, come first.

**Test.** `test_every_machine_imports_though_all_sockets_have_one_path`, with a mount namespace for each machine.
