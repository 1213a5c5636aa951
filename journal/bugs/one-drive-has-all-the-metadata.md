# By default, one drive could have all the metadata

**Found by.** A review of the design, by a model.

**How it showed.** `dev up` made one member of etcd, and so did `init` with one machine, which any number of nodes could then join. That member's folder took every disk with it.

**Fix.** `dev up` makes three members. `join` refuses a node while etcd has one, unless it is given `--lone-etcd`. One node cannot store two copies, so no cluster gets data without passing that check.

**Not chosen.** Three members on the drives of the one machine that `init` names: the machine's loss would still take every disk. A timer for backups: the cleaner outdates one within minutes.

**Cost.** Two more processes in `dev up`, where every read of the metadata now goes to two members. Scripts that join nodes to one founder need the flag. Existing clusters still need their operator to add members.

**Tests.** `test_by_default_no_one_folder_has_all_the_metadata` and `test_no_node_joins_unasked_while_one_machine_has_all_the_metadata`.
