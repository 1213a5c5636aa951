millpond_test(pool node_shard manager_repair sim_world)
