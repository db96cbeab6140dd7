tercet_library(cluster tercet::model tercet::runtime)
