tercet_unit_test(record tercet::record)
