tercet_unit_test(policy tercet::controller::policy)
