# `disk reset --force` cut off, and wiped, a VM that started after the command began

**Found by.** An independent test of the operator's commands, by a model.

**How it showed.** A reset of 3,000 attached clones took about 3 s. A VM that started on the last meanwhile was cut off,
and its acknowledged write was gone. `disk detach --force` cut it off too, and so did `disk attach --force`.

**Cause.** Old clients were told from new ones by the disk's term, and opening a disk that is already attached does not
change that. The order named no clients, so the host took every hold.

**Fix.** A disk has changed hands if it has a new term or a new client, and force then spares its clients. A forced order
lists the clients that it is for, and the commit that evicts them or takes the disk over fails if there is another.

**Cost.** One optional field in two orders. A host of 0.3.0 ignores it, and only the manager's check guards there. A
client that leaves and comes back as the same process, token or address counts as the old one.

**Test.** `tests/unit/host/force_test.cc`, which starts the VM at every 5 ms of each command.

**Tried.** With the manager's check alone all three tests still failed: the VM came while the order was on its way.
