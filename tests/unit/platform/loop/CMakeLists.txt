tercet_unit_test(loop THREADS tercet::platform::loop tercet::fakes)
