# `init` chose a pool that ext4 cannot hold

**Found by.** A trial in the field's conditions, by a model.

**How it showed.** On 28 TiB of ext4 it wrote `pool_size = "21788G"`, and the node then exited with "File too large".

**Fix.** `init` and `join` find the largest file by seeking in an unnamed one. A default is cut to that, with a warning that says how
much stays unused and how to use it. A size that was asked for is refused. The node's error names the settings.

**Rejected.** A table of file systems: ext4's limit depends on its block size and features. `pathconf` gives only a number of bits.
Making several drives unasked would change the names of nodes and the ports that they use.

**Test.** `test_init_keeps_a_pool_within_the_largest_file`, on an ext4 whose largest file is 16 GiB.
