tercet_library(tercet::cluster::records)

tercet_embed(tercet_tools_scaffold ${PROJECT_SOURCE_DIR}/sdk *)
