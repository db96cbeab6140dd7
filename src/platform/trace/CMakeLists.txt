tercet_library(tercet::common::model Threads::Threads)
