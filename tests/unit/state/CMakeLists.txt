tercet_unit_test(state tercet::state)
