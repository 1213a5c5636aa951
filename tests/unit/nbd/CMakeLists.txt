millpond_test(nbd nbd sim_world)
