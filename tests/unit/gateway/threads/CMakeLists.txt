tercet_unit_test(gateway_threads tercet::gateway::threads tercet::fakes)
