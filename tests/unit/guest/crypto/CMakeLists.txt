tercet_unit_test(crypto tercet::guest::crypto)
