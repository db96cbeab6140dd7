tercet_library(client tercet::api)
