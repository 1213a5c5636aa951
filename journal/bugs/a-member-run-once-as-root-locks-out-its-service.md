# A member of etcd that was run once as root locked out its service

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `status` said to start the member with `millpond etcd`, and the operator used `sudo`. The service's next start worked, and every later one failed with "Permission denied".

**Cause.** The member rejoined, and so made its data anew, as root. The service could set that aside, but neither read nor remove it.

**Fix.** A member that root starts goes on as the user who owns both its folder and its key, and first gives that user what is in the folder.

**Not changed.** The other roles. An operator may run a node or a host as root on purpose, for its devices.

**Test.** `test_a_member_that_root_starts_leaves_every_file_to_its_owner`.
