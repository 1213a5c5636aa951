millpond_test(packing protocol_packing absl::strings)
