tercet_unit_test(schedule tercet::protocol::schedule)
target_compile_definitions(schedule_test PRIVATE TERCET_DOCS="${PROJECT_SOURCE_DIR}/docs")
