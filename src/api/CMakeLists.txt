tercet_library(api tercet::model)
