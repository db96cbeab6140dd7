tercet_library(runtime tercet::base)
