tercet_library(tercet::node::core tercet::tools::client)
