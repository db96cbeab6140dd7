tercet_library(plan tercet::placement)
