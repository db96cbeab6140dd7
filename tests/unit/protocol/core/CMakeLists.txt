tercet_unit_test(protocol tercet::protocol::core)
