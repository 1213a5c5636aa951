millpond_test(logstore logstore sim_world)
