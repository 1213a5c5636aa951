millpond_test(repair node_shard manager_repair sim_world)
