tercet_library(tercet::common::spec)
