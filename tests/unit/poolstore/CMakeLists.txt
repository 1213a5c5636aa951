millpond_test(poolstore poolstore sim_world)
