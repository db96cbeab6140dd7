tercet_unit_test(controller tercet::archiver::core tercet::controller::core tercet::fakes tercet::lab::plan)
