millpond_test(host sim_cluster)
