tercet_unit_test(net tercet::net)
