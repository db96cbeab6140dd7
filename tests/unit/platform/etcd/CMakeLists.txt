tercet_unit_test(etcd tercet::platform::etcd)
