tercet_unit_test(key tercet::tools::lab::key)
