tercet_unit_test(replica tercet::cluster::api tercet::guest::replica tercet::platform::os
                 tercet::lab::key wasm_kit nlohmann_json::nlohmann_json)
tercet_guest(puppet puppet.c)
tercet_guest(bookkeeper bookkeeper.c)
tercet_guest(cashier cashier.c)
tercet_guest(juggler juggler.c)
tercet_guest(crammer crammer.c)
add_dependencies(replica_test crammer_wasm juggler_wasm)
tercet_guest(planner planner.c)
tercet_guest(server server.c)
tercet_guest(storekeeper storekeeper.c)
add_dependencies(replica_test guests example_guests bookkeeper_wasm cashier_wasm planner_wasm puppet_wasm
                 server_wasm storekeeper_wasm)
target_compile_definitions(replica_test PRIVATE BUILD_FOLDER="${PROJECT_BINARY_DIR}"
                           KEPT_BACKUP="${PROJECT_SOURCE_DIR}/tests/golden/probe.backup"
                           FORMAT2_BACKUP="${PROJECT_SOURCE_DIR}/tests/golden/format2_keys.backup")
tercet_guest(jobber jobber.c)
add_dependencies(replica_test jobber_wasm)
tercet_guest(unit_mirror ../../../cluster/guests/mirror.c)
add_dependencies(replica_test unit_mirror_wasm)
tercet_guest(unit_annalist ../../../cluster/guests/annalist.c)
add_dependencies(replica_test unit_annalist_wasm)
tercet_guest(signaller server.c FLAGS -DSIGNALS)
tercet_guest(driven_notifier ../../../cluster/guests/notifier.c)
add_dependencies(replica_test signaller_wasm driven_notifier_wasm)

tercet_test_in_older_formats(replica 4)

tercet_shards(machine-code.replica replica_test 4 compute)
get_directory_property(tests TESTS)
list(FILTER tests INCLUDE REGEX ^machine-code)
set_property(TEST ${tests} APPEND PROPERTY ENVIRONMENT TERCET_TEST_MACHINE_CODE=1)
