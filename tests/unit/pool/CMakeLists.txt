millpond_test(pool poolstore repair sim_world)
