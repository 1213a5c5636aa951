# A desktop that is reset at each stop booted on its last user's data

**Found by.** Independent tests of clients and of the operator's tools, by a model. The last case was known from reading.

| How it showed | Cause | Fix |
|---|---|---|
| A stop was missed, and the disk was then renamed, or written by a tool | A reset was due only while the list of saves named a VM, and both empty that list | The list itself stays, though empty, until the disk gets other contents |
| A VM with a token was never reset. On the host's own socket it was, and then could not start | The hook sent no order for such a boot, and a reset ends all attachments | It sends one, and that reset keeps the token that it names |
| After `snapshot rm` of the image, no clone could be reset | The cleaner freed the blocks that all clones had overwritten | It counts a clone with `on-stop --reset` as a reader of its image. The setting is refused if the image is no longer whole |
| A boot that the hook took for a resume ran for a moment, before it was failed | libvirt's last hook comes after the guest has started | The host sees QEMU's arguments as it opens the disk, and refuses |

| Option | Why not |
|---|---|
| A new field for "has run" | It would have to wait for the whole cluster's upgrade, and be set for disks that ran before. 0.9.0 reads an empty list rightly, and its own lists count |
| Reset whenever the disk has been written | It would discard what a tool has prepared before the first boot |
| Refuse every boot with a token | Each would need a new token and a new definition. That is left only for a machine whose host may not see the disk |
| Refuse `snapshot rm` | `--force`, the trash and retention would each need the check |

**Cost.** A removed image keeps its room until its last such clone has gone or taken another. A libvirt VM with a token now needs an answer from a host in order to boot.
A host or manager of 0.9.0 still drops the empty list. A VM that has a token, and whose boot was taken for a resume, is still failed only by the last hook.

**Tests.** `OnStop` in `tests/unit/host/vm_orders_test.cc`, and `tests/cluster/test_libvirt_resets.py`.
