tercet_library(tercet::tools::launch)
