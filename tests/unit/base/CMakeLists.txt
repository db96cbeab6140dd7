tercet_unit_test(base tercet::model)
