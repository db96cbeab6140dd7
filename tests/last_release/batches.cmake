if(PROJECT_VERSION VERSION_GREATER_EQUAL 0.2.0)
  return()  # It has batches of its own.
endif()

# An older release compiled each source alone. This has it compile each library as one batch, but
# for the sources whose private names clash with a neighbour's.
set(CMAKE_UNITY_BUILD ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)

function(compile_clashing_sources_alone)
  set_target_properties(llhttp PROPERTIES UNITY_BUILD OFF)
  foreach(source
      cluster/membership/mirror cluster/membership/module_fetcher cluster/membership/store_proxy
      controller/core/module_store controller/main/etcd_certificates controller/main/module_check
      gateway/core/scheduled_egress guest/process/tercet_functions
      guest/process/wasi_descriptor_functions guest/process/wasi_io_functions
      guest/process/wasi_path_functions guest/process/wasi_poll_function
      guest/process/wasi_socket_functions guest/replica/engine guest/replica/rehearsal
      guest/replica/replica guest/replica/savepoint host/core/page_exchange
      platform/http/http2_pool platform/net/aes_gcm platform/net/hello_screen
      platform/net/network_faults platform/net/record_layer platform/net/tls
      protocol/schedule/frontier protocol/schedule/release_gate protocol/schedule/schedule
      tools/lab/leak/boosting tools/lab/leak/distance tools/lab/leak/fault_sender
      tools/lab/leak/guest_sender tools/lab/leak/pinger)
    set(path ${PROJECT_SOURCE_DIR}/src/${source}.cpp)
    cmake_path(GET path PARENT_PATH folder)
    set_source_files_properties(${path} DIRECTORY ${folder} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  endforeach()
endfunction()
cmake_language(DEFER CALL compile_clashing_sources_alone)
