tercet_library(tercet::common::model)
