tercet_unit_test(protocol tercet::protocol::sequencer tercet::protocol::follower)
