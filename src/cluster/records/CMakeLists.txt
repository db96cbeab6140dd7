tercet_library(tercet::common::model tercet::common::runtime)
