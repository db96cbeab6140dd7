tercet_unit_test(record THREADS tercet::platform::trace)
