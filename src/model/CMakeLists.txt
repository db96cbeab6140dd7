tercet_library(model tercet::base)
