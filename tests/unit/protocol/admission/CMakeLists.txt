tercet_unit_test(admission tercet::protocol::admission)
