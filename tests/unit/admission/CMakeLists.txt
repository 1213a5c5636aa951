millpond_test(admission admission logstore sim_world)
