tercet_unit_test(controller tercet::controller::core tercet::fakes tercet::lab::plan)
