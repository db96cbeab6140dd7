tercet_unit_test(placement tercet::controller::placement tercet::lab::plan)
