tercet_library(controller tercet::cluster tercet::placement)
