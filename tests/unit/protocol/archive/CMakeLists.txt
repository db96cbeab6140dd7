tercet_unit_test(quorum tercet::protocol::archive)
