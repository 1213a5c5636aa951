# The packaged host lacked its cache's device, or its folders

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Under systemd, a host said that its cache's block device did not exist. After `join --socket` or `join --no-node --data`, and the printed lines, it could not create its folders.

**Cause.** Its unit had `PrivateDevices=yes`. The printed lines made only the folders of drives and of etcd.

**Fix.** The unit sees devices, as the node's does, so the host can now open those that its user may. The lines make the host's missing folders, and for one under `/run` add a rule that makes it at each boot.

**Test.** `test_the_units_of_roles_that_take_devices_do_not_hide_them` and `test_the_printed_lines_make_the_hosts_folders`. Neither runs systemd.

**Limit.** A folder that exists is left to its owner, who must let the user `millpond` write there.
