millpond_test(bench tools_storm host_nbd sim_world)
