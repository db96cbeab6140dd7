tercet_unit_test(gateway_threads REAL_TIME tercet::gateway::threads tercet::fakes)
