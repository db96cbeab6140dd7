tercet_unit_test(host tercet::host tercet::fakes)
