# Waits for the nodes' copy that nothing could end

Both came from joining the nodes' copy with the guards of 0.8.4. Each side was sound alone.

| Found by | Cause | Fix |
|---|---|---|
| The simulator's seed 348: etcd was put back, and `status` never asked for a recovery | To refute etcd, a manager reads the record of last changes. That read waited for the copy, which every holder refused because etcd contradicted it | That record is read without the copy, like the lineage |
| `StuckTail.IsCopiedToTheSpareWhileTheMetadataIsAway`: two blank logs, and no manager ever served | A drive that waits for its log had no pool open, so it had no copy to show. It waited for the metadata, and managers for it | It serves its copy, and nothing else, while it waits |

Opening the whole pool early was rejected: it reads the log for scattered segments, and would keep the blank file open beneath a late mount.
