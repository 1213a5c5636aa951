# Restarts and migration under libvirt 9.0

## The problem

QEMU waits for an NBD server only if it is given `reconnect-delay`. libvirt passes that on from 9.2, and Debian 12
has 9.0. There the XML that we printed did not validate, and a restart of the host made the guest abort its journal. And
`virsh migrate` needed a `disk migrate` first, which no management tool knows to run.

## Options for the restart

Only the last was built. The others fail on what they cost the operator, which needed no measurement.

| Option | Against it |
|---|---|
| The disk in `<qemu:commandline>`, as the manual used to advise | libvirt does not know of the disk: no hot plug, boot order or statistics, and a PCI address to choose by hand |
| A `<disk>`, with `<qemu:override>` pointing its device at a node of our own | libvirt's snapshots and copies would act on a node that the guest does not use |
| A wrapper as `<emulator>`, to edit the arguments | Misses hot plug, and needs a change to AppArmor |
| A hook that swaps the node through the monitor | Hooks may not call libvirt, none runs at a hot plug, and our node would stay open after an unplug |
| A proxy for each VM | A hop on every request, and a process that must itself be upgraded |
| **`error_policy='stop'`, and a service that resumes** | Chosen. Plain XML, which fails safe: without the service a VM stays paused, with its data whole |

Without a delay QEMU still reconnects, in the background, and fails requests until it has. So a resumed VM may pause
again at once, and the service tries after 0.1 s, then ever more slowly, up to 2 s. It resumes only once the socket
listens, and only a VM all of whose failed disks are ours.

The costs: the whole VM stops, not only its I/O, and a block whose copies are all damaged pauses the VM rather than
giving it an error. So libvirt 9.2 and later still get `<reconnect>`. That form has not been run against such a libvirt.

The service runs `virsh` rather than linking libvirt, which storage machines would then have to install.

## Migration

libvirt runs a hook on the destination, with the VM's XML, before it starts QEMU there. That is the one thing that
tells a migration from a VM that was started twice. The hook gives leave at that event alone, and never forces anything: a
hook at `start` would let a second start take the disk from the first.

## The test

`tests/cluster/test_libvirt.py` runs two `libvirtd`s, each in a mount namespace with its own `/etc/libvirt` and `/run`, so
that one XML reaches a different host from each. The guest is a boot sector that counts on its disk and reports every
error and wrong read. It starts at once under TCG, so the test fits in CI, which a Linux guest would not.
It does not cover systemd's units or AppArmor.
