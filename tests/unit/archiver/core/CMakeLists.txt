tercet_unit_test(archiver tercet::archiver::core)
