tercet_library(tercet::controller::main tercet::tools::client)
