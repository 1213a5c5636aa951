millpond_test(meta protocol_meta sim_world)
