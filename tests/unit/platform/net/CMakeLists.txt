tercet_unit_test(net tercet::platform::net)
