millpond_test(bench bench nbd sim_world)
