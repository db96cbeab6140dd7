tercet_library(CLI11::CLI11 tercet::tools::client)
