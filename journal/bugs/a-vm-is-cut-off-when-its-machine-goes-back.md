# A VM is cut off when its machine goes back to 0.6.0

**Found by.** An independent test of upgrades, by a model. It is open.

**How it shows.** One machine is upgraded, a VM starts there, and the machine is taken back. The VM waits until the machine is upgraded again. Nothing is lost.

**Cause.** Its name has an attachment's id, which 0.6.0 cannot read, and QEMU keeps that name for as long as it runs.

**Why it stays.** These were weighed, not built. 0.6.0 reads only plain names and tokens, so one of those would have to be printed until the last machine is upgraded.
A plain name is what lets a stranger in. An old token has 32 random bits, and is tied to no process. Every VM that starts during any upgrade would keep such a name, to spare a wait to those whose machine goes back.

**Test.** `test_a_vm_that_started_on_an_upgraded_machine_outlasts_its_going_back` is expected to fail.
