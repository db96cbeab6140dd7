tercet_unit_test(bench REAL_TIME tercet::tools::lab::bench)
