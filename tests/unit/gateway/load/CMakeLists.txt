tercet_unit_test(gateway_load tercet::gateway::load tercet::fakes)
