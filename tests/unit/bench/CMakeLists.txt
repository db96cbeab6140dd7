tercet_unit_test(bench tercet::bench)
