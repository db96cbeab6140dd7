tercet_unit_test(sandbox REAL_TIME tercet::platform::sandbox)
