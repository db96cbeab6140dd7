tercet_library(record tercet::model Threads::Threads)
