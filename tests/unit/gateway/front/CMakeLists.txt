tercet_unit_test(front REAL_TIME tercet::gateway::front tercet::fakes)
