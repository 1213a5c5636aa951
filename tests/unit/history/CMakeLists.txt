millpond_test(history sim_cluster)
millpond_split_test(history 4)
