millpond_test(rpc runtime_rpc sim_world)
