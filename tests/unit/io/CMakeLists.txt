millpond_test(io runtime_io sim_world)
