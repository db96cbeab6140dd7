tercet_unit_test(partners tercet::platform::partners)
