tercet_unit_test(http tercet::platform::http)
