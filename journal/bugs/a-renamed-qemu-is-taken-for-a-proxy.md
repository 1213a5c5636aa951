# A QEMU that renames its process is taken for a proxy

**Found by.** An independent test of the changes to holds, by a model, with real QEMU.

**How it showed.** With `-name process=`, which libvirt can pass, two QEMUs with one token wrote in turn, a plain snapshot name was swapped
under one, and a killed one kept its disk.

**Cause.** A QEMU was known by the kernel's name for its process, which that option replaces.

**Fix.** `peer_of` prefers the first word of the command line where that names a QEMU. Only there: `sshd` and `nginx` rewrite theirs.
The link to the executable would be surer, but a host may not read another user's.

**Cost.** None: the command line was read already.

**Test.** `test_a_qemu_is_known_though_it_has_renamed_its_process`.
