millpond_test(pool node_shard manager_repair runtime_os sim_world)
