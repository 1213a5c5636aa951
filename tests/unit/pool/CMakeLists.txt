millpond_test(pool node_pool manager_repair sim_world)
