tercet_unit_test(key tercet::lab::key)
