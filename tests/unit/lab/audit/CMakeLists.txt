tercet_unit_test(audit tercet::lab::audit)
