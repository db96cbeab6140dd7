tercet_unit_test(deadline tercet::lab::deadline)
