millpond_library(node_role node_log node_shard)
