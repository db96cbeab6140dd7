tercet_unit_test(cold tercet::fakes tercet::guest::cold)
