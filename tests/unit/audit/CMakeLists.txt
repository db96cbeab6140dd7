tercet_unit_test(audit tercet::audit)
