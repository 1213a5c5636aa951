millpond_test(manager manager_role sim_world)
