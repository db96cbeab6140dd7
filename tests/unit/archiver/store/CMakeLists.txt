tercet_unit_test(archive_store tercet::archiver::store tercet::fakes)
