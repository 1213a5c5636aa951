# `dev up` let any process open any disk by its name

**Found by** a review of the design, by a model.

**How it showed.** In the README's first cluster a VM could read its neighbours' disks, and two behind one proxy could write in turn. After `disk migrate` any process could pass for the destination, and
a second migration [cut the VM off](a-reader-passes-for-a-migrations-source.md).

**Cause.** `dev up` turned `open_by_name` on. A plain name says nothing of who comes.

**Fix.** It is off unless asked for, and the refusal names it. Even with it on, `disk migrate` makes an attachment and prints its name.

**Cost.** Scripts for a new cluster use what `disk attach` prints, or pass `--open-by-name true`. A destination must use what `disk migrate` prints, and has one connection.

**What remains.** With the setting on, a reader that reconnects and one that opens the name anew send the same bytes, as do two VMs behind one proxy. No rule serves both.
Two VMs behind an unknown proxy are one process with two connections that write in turn. So is a script with two connections, which is what the setting is for.
`test_of_two_vms_behind_an_unknown_proxy_only_one_writes_with_open_by_name` is expected to fail.

**Tests.** `test_a_new_cluster_opens_no_plain_name_until_it_is_told_to`, `Migrating.AStrangerDoesNotPassForTheDestination` and `MigratingBesideAReader`.
