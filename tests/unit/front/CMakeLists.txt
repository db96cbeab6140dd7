tercet_unit_test(front tercet::front)
