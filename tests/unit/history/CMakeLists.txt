millpond_test(history sim_cluster)
