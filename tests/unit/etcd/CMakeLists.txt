millpond_test(etcd manager_etcd)
# These tests mostly wait for etcd's elections.
millpond_split_test(etcd 4)
