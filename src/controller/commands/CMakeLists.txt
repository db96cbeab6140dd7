tercet_library(tercet::controller::reconcile tercet::controller::recovery)
