tercet_unit_test(http REAL_TIME tercet::lab::load tercet::platform::partners)
