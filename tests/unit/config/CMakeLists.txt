millpond_test(config tools_config)
