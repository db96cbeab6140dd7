tercet_unit_test(leak tercet::leak)
