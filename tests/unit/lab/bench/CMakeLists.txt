tercet_unit_test(bench REAL_TIME tercet::lab::bench)
