# The command line, set-up and the cluster on one machine

These choices were made by reasoning about failures, not by building both sides. The figures are from one
run each on a busy 32-core machine.

## Ports for `dev up`

A test kills a node and starts it again, so its port must stay free in between. Two things can take it.

| Option | Why not |
|---|---|
| Bind port 0 and keep the number | It comes from the range of outgoing connections, and the cluster makes those all the time |
| A loopback address of its own for each cluster (127.x.y.z) | No collisions at all, but people and scripts expect 127.0.0.1 |
| A random port below that range, tested by binding | Another cluster can take it while its owner is stopped |

We take the third, and record each port as a symbolic link to the cluster's directory, in a folder of the
user's. A claim ends when the directory is deleted, so nothing needs to be released. Clusters of different
users are kept apart only by chance and by the test.

`dev up` with 3 nodes and 2 hosts took 0.9 s, and with 400 hosts 3.6 s. In the larger run a node was shown
as down just afterwards. A profile found its log thread in TLS key exchanges, at about 8 ms each: we had
named no group, and that machine's OpenSSL prefers P-384, which it computes 20 times slower than X25519.
With X25519 named, a node restarted under 400 hosts served after 0.4 s, where it had taken about 5 s.

## Which format is this image?

`qemu-img` guesses a format from the first bytes, and a guest writes the first bytes of its raw image. A
qcow2 header there can name any file of the host as its backing file. Always demanding `--format` is safe,
but makes the common case stop and think; never following backing files refuses honest overlays and
two-file VMDKs. So the ending of the file's name, which the operator chose, counts as naming the format.
Only then are other files followed, and only inside the image's folder.

One case remains: a raw image with no known ending, whose guest wrote a self-contained qcow2 at sector 0,
is imported as that qcow2. It reads no other file, and the command prints the format that it used.

## Export through a snapshot

Reading the disk itself would attach it here, fail if a VM uses it elsewhere, and give a smeared copy if one
uses it here. A temporary snapshot avoids all three. It costs a layer for the cleaner to merge, and a
leftover name after SIGKILL. It also showed that a disk's used space left out layers whose snapshot had been
removed: a disk showed 0 bytes after an export.

## One file for each machine

One file that lists every node would have to be copied to all machines at each addition. Nodes and hosts
register when they start, so a machine's file needs only the managers, etcd and itself. `invite` prints the
shared tables and the secrets that the named machine needs, and `join` adds the machine's own. The
invitation travels over the operator's ssh: a join service would be one more open port, holding the key.

## libvirt

We expected `<reconnect delay>` to work on Debian 12. Its libvirt 9.0 fails the XML in validation, and
drops the element silently when defining the domain. We print it all the same, for later versions, and warn
when the local `virsh` is older than 9.2.
