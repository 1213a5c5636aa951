millpond_test(repair poolstore repair sim_world)
