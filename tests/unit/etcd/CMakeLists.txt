tercet_unit_test(etcd tercet::etcd)
