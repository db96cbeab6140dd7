tercet_unit_test(sequencer tercet::protocol::sequencer)
