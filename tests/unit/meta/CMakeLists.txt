millpond_test(meta meta sim_world)
