tercet_library(simdjson::simdjson tercet::common::base)
