# Built only on request: `ninja -C build benchmarks`.
add_custom_target(benchmarks)
tercet_add_folders(.)
