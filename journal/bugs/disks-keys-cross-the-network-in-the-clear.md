# Disks' keys crossed the network in the clear

**Found by.** A model, on comparing the manual with its promises. The manual stated it.

**How it showed.** With `encrypt = false`, a relay between a host and its manager recorded a disk's key.

**Cause.** Keys are asked for on the ordinary connection to a manager, and managers pass them to each other.

**Fix.** A manager ignores the setting, and one end is enough to keep a connection encrypted. So older hosts are covered too, which wrapping the keys in their message would not have done.
Nor can anyone on the path take over such a connection and ask for keys.

**Cost.** With that setting, the metadata's and the cleaner's traffic is now encrypted. That was not measured. Guests' requests reach no manager.

**Test.** `test_a_disks_key_never_crosses_the_network_in_the_clear`, which was expected to fail.
