tercet_library(http tercet::net tercet::model)
