tercet_unit_test(http tercet::http)
