tercet_unit_test(bench tercet::tools::lab::bench)
