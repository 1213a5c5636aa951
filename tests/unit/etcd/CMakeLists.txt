millpond_test(etcd etcd)
