millpond_test(etcd manager_etcd)

# These tests mostly wait for etcd's elections, so ctest runs them in shares, side by side.
set(shares 4)
set_tests_properties(etcd PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${shares};GTEST_SHARD_INDEX=0")
math(EXPR last "${shares} - 1")
foreach(share RANGE 1 ${last})
  add_test(NAME etcd_${share} COMMAND etcd_test)
  set_tests_properties(etcd_${share} PROPERTIES ENVIRONMENT
                       "GTEST_TOTAL_SHARDS=${shares};GTEST_SHARD_INDEX=${share}")
endforeach()
