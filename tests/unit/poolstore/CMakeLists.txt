millpond_test(poolstore node_pool sim_world)
