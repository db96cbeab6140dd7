tercet_unit_test(schedule tercet::protocol::schedule)
