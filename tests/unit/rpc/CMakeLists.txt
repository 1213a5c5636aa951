millpond_test(rpc rpc sim_world)
