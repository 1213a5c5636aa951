millpond_test(logstore node_log sim_world)
