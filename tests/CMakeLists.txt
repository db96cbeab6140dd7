tercet_add_folders(.)
tercet_add_folders(unit)
