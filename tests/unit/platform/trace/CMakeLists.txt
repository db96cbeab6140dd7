tercet_unit_test(record tercet::platform::trace)
