tercet_unit_test(placement tercet::placement tercet::plan)
