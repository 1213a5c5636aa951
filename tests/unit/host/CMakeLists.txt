millpond_test(host sim_cluster)
millpond_split_test(host 32)
