tercet_library(tercet::controller::commands)
