tercet_unit_test(relay tercet::gateway::relay tercet::fakes)
