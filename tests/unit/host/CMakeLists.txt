millpond_test(host sim_cluster)
millpond_split_test(host 128)
# The sanitized build would end by waiting for larger units of these files.
set_target_properties(host_test PROPERTIES UNITY_BUILD_BATCH_SIZE 12)
