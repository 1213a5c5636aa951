# Under libvirt, a VM with a token was not looked after

**Found by.** Two independent tests of clients, by models.

**How it showed.** Its old save was restored on later contents. `--copy-storage-all` copied its disk onto itself, and lost writes. Behind a tunnel, it stayed paused after a restart of the host.

**Cause.** The hook and the service passed over every printed name, and every socket but a host's own.

**Fix.** A relayed attachment records the local process that opened it, which is listed when it lets go. The hook has the host check a save, and hold a destination's writes until it is confirmed. The service resumes any VM that waits for a printed name.

**Cost.** Through a proxy or TCP the host cannot tell which run of a VM it serves, so such a save takes `allow-resume`. So does one that a VM with a token made under 0.8.0.

**What failed.** The first fix held no destination behind a proxy, and its tester lost writes again. The machine's own host now marks and confirms it in the disk's record, whichever host serves it.
A machine with no host has nobody to do that.

**Tests.** `test_the_save_of_a_vm_with_a_token_is_checked` and the two after it.
