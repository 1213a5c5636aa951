millpond_test(cleaner storage_cleaner node_shard manager_repair sim_world)
millpond_split_test(cleaner 4)
