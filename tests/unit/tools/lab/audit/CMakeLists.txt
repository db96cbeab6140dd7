tercet_unit_test(audit tercet::tools::lab::audit)
