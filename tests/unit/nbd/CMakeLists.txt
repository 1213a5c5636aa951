millpond_test(nbd host_nbd sim_world)
