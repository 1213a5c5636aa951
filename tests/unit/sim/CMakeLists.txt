millpond_test(sim sim_world sim_checker)
