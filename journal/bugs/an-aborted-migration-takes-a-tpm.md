# An aborted Proxmox migration took the running VM's TPM, and a broken one left a device behind

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A migration was aborted after the devices' state had been sent, and the source went on. Its TPM then answered every write with 0x101.
And when the link between two nodes broke, the destination's cloud-init device stayed, took the disk at the VM's next shutdown, and kept it from starting.

**Cause.** A destination takes a disk by writing it, and swtpm stores its state as it loads it. Nothing tied a mapping to its VM.

**Fix.** For each device of a destination the plugin leaves a small process, which asks QEMU ten times a second whether it runs. It then ends. If QEMU and the task that started it have both gone instead, it first removes the device.
A TPM's mapping keeps its writes in memory for as long as that process lives. They are the source's own state, which the disk has. If the process is killed, they are written, as before.
Making and removing a device now also take a lock, without which parallel clones wedged a template's cloud-init drive.

| Option | Why not |
|---|---|
| Make those writes wait | QEMU waits for swtpm as it loads, so the migration would never end |
| Write them at the first write after the loading | swtpm may also write as it is stopped |
| Let the source take the disk back | Its swtpm has the old layout in memory, and an attachment that has ended must never return |
| Refuse live migration with a TPM | Every Windows 11 VM has one |

**Cost.** What a guest writes to its TPM between its resumption and the next look, about 0.1 s, is answered before it is durable. It is lost if that machine dies within the same moment. [A later fix](a-tpms-write-is-answered-before-it-is-durable.md) ended that.
None of this has run under Proxmox's own `qm`.

**Tests.** `test_a_destinations_tpm_takes_its_disk_once_its_vm_runs_and_before_it_answers_the_guest` and `test_a_device_goes_with_a_destination_that_nobody_clears_up`, in `tests/cluster/test_proxmox.py`.
