# A VM's name works behind a proxy until it breaks

**Symptom.** A QEMU behind `socat` opened the name from `disk attach --qemu`, with no token, and wrote. After a restart of its host it never got the disk again. Version 0.6.0 had refused it at once.

**Cause.** The list of known proxies was held only against tools' attachments. A VM's was tied to the child that `socat` had forked, and ended with it.

**Fix.** A known proxy gets neither kind, and is told to use `--token`. `qemu-storage-daemon` may still have a VM's, since it lasts as long as its drives.

**Test.** `Attachments.AKnownProxyGetsNoVmsName`, which failed first. Found by a model.
