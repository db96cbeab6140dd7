tercet_library(tercet::common::base)

tercet_embed(tercet_node_assets ${CMAKE_CURRENT_SOURCE_DIR} page/* prometheus/*)
