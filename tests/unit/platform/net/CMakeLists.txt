tercet_unit_test(net REAL_TIME tercet::platform::disk tercet::platform::net)
