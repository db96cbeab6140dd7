tercet_unit_test(controller tercet::controller tercet::fakes tercet::plan)
