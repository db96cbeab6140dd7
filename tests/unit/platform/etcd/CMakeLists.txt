tercet_unit_test(etcd REAL_TIME tercet::platform::etcd)
