millpond_test(keys protocol_keys sim_world)
