millpond_test(manager manager sim_world)
