millpond_test(admission storage_admission node_log sim_world)
millpond_split_test(admission 2)
