tercet_unit_test(node tercet::node)
