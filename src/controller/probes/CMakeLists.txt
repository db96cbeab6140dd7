tercet_library(tercet::node::core)
