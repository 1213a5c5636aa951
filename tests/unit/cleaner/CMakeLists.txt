millpond_test(cleaner cleaner poolstore repair sim_world)
