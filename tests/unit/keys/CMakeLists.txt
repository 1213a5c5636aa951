millpond_test(keys sim_cluster)
