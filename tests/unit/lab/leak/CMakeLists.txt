tercet_unit_test(leak tercet::lab::leak)
