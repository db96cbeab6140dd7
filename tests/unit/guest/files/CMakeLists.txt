tercet_unit_test(files files_kit)
