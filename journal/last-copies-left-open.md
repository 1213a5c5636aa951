# Four faults that stay open

Each is staged by a test that is expected to fail.

## A proxy's late write (known issue 87)

[The earlier fix](bugs/a-closed-remote-clients-write-lands-behind-a-reader.md) asks the client's machine for a sign of life, which a proxy gives in its place.
The test stops `socat`, writes, hangs up, opens a reader, and lets `socat` go on. The write lands under the reader.

Take the same run with a client that has not hung up. The host gets the same bytes at the same times, up to and including that write, and NBD has no message that a client must answer. So it must treat both alike.

| Option | |
|---|---|
| An opening closes a relayed connection that has writes under way | It misses this run, in which the host has seen none |
| It closes every relayed connection | That would do. But each reader would cut off a living VM, and give I/O errors to one that does not reconnect |
| Hold the write until the client's next request | A client that waits for its answer sends none |

## One copy while a disk cannot destage (known issue 88)

With log and pool both full there is no room for a copy. Without the metadata, a takeover asks only the recorded members of an epoch, so it would not find a copy on another log.
Asking every log would make each takeover after a loss wait for the whole site. Nothing was built. Plain records, from before 0.8.0, still do not overflow.

## Rot beside a pool that is not mounted (known issue 9)

| Tried | Result |
|---|---|
| A read waits while a member of the group is marked as blank | No change. The mark goes as soon as the member has been filled with what can be read |
| It also waits for members that are recorded as `heard` | The test passes, in three seeds of three. It is in the history as "Try: have reads wait for a pool that may only be unmounted", and was reverted |

A drive that was really replaced looks the same, and that is the usual case. Nothing that an operator can do ends the second wait, so a block that rots before a rebuild would hang its guest for good.
A cure needs a record in the group that a pool was replaced unasked, a problem in `status`, and a `node replace` that clears it on a running node.
A missing mount now goes unnoticed only if the drive has no note of it: [bind mounts are noted too](bugs/a-node-ran-without-its-bind-mount.md).
Keeping the blank pool out until its partners have been read whole would leave every replacement on one copy for that long.

## A desktop with a token boots unreset (known issue 98)

A host refuses such a boot by QEMU's arguments, which it cannot see behind a proxy or TCP, where tokens are used. For a QEMU on its own socket it would need a recorded word from the hook
that memory is expected: plain QEMU may boot on a disk that awaits its reset. Nothing was built.

## Smaller things

A manager's start still begins `repair_delay` anew. A recorded time would go by clocks, and would start rebuilding at once after a power cut.

A TPM's writes are answered from memory while QEMU's first thread sleeps in `recvmsg`. Reads are not: each goes to the disk's owner, and only the mapping's own held sectors are laid over the answer.
By reading, no guest's command can be under way meanwhile, since QEMU finishes those before it resets or saves its TPM. That was not staged.
