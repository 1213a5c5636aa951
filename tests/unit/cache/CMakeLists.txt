millpond_test(cache host_cache sim_world)
