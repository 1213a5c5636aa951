# After two renames, a VM's drive overwrote its other disk

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** `data` became `old`, `new` became `data`, and the host restarted. The first drive reconnected to the
second disk.

**Cause.** The entry that keeps a client from the next disk of a name was dropped if that client held that disk too.

**Fix.** `disk rename` refuses a disk that is held, as `disk rm` does, and takes the holds that are suspended or on
silent hosts. No new entry says `RENAMED`; those of 0.3.0 are still obeyed.

**Cost.** A break: renaming a running VM's disk exits 1. The manual already said to stop the VM.

**Test.** `tests/unit/host/holds_test.cc`: `NorDoesItGetItsOwnOtherDisk`.

**Rejected.** Letting the entry override the live hold: then the VM's other drive is refused its own disk.
