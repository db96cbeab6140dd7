tercet_library(tercet::common::exchange tercet::common::runtime tercet::common::spec)
