tercet_unit_test(storage tercet::host::storage tercet::fakes)
