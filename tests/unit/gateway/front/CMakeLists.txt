tercet_unit_test(front tercet::gateway::front tercet::fakes)
