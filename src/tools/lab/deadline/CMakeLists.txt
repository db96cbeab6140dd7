tercet_library(tercet::tools::lab::bench)
