tercet_library(placement tercet::base)
