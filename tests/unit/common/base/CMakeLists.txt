tercet_unit_test(base tercet::common::model)
