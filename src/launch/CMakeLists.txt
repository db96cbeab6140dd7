tercet_library(launch tercet::client tercet::node)
