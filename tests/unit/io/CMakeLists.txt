millpond_test(io io sim_world)
