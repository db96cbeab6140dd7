tercet_unit_test(controller_main tercet::controller::main tercet::fakes)
