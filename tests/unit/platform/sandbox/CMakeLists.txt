tercet_unit_test(sandbox tercet::platform::sandbox)
