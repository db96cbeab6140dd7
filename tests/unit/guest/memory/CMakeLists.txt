tercet_unit_test(state tercet::guest::memory)
