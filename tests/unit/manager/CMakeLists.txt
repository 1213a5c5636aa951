millpond_test(manager manager_role sim_world)
millpond_split_test(manager 4)
