tercet_unit_test(deadline tercet::tools::lab::deadline)
