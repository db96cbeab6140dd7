tercet_unit_test(storage tercet::storage tercet::fakes)
