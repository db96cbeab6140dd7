tercet_library(tercet::common::base)
