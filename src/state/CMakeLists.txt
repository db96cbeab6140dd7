tercet_library(state tercet::model)
