millpond_test(repair node_pool manager_repair sim_world)
