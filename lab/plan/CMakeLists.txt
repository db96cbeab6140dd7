tercet_library(tercet::controller::policy)
