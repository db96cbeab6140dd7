tercet_unit_test(leak tercet::tools::lab::leak)
