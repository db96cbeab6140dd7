# What `make asan` and `make tsan` run beside the unit tests.
if(NOT TERCET_SANITIZE)
  return()
endif()

# The simulator has one thread, so the thread sanitizer has little to learn from it.
if(TERCET_SANITIZE MATCHES thread)
  add_test(NAME sanitized.seeds COMMAND simulate --seeds 20 --jobs 4)
else()
  add_test(NAME sanitized.seeds COMMAND simulate --seeds 200 --jobs 4)
endif()
set_tests_properties(sanitized.seeds PROPERTIES LABELS compute PROCESSORS 4)

# Tests of tests/cluster, as they are. A sanitized node is several times slower, so none of these
# bounds a pause or has to act within a window. Nor does any inject --cpu or --pause: the thread
# sanitizer takes the helper process of those, which shares the node's memory, for a fork.
foreach(test
    access.Access.test_every_route_refuses_a_missing_or_wrong_token
    admission.HostileModules.test_those_that_broke_the_parser_are_refused
    call_results.Results.test_requests_that_are_sealed_with_a_large_result_get_their_own_replies
    commands.Commands.test_a_bad_deployment_is_refused_by_name
    commands.Commands.test_a_guest_that_exits_says_why_in_status_and_logs
    commands.Commands.test_a_module_of_several_mebibytes_works
    disks.UnderLoad.test_each_host_in_turn_comes_back_wiped
    disks.UnderLoad.test_every_process_is_killed_at_once_and_one_disk_is_old
    gateway_faults.OutboundCalls.test_a_call_is_repeated_with_its_key_after_a_failover_and_counts_once
    gateway_faults.UnderLoad.test_a_gateway_that_reaches_its_hosts_but_does_not_know_it_is_deposed_is_fenced
    host_names.Certificates.test_they_are_chosen_by_name_and_renewed_while_the_gateway_runs
    http.Calling.test_garbage_on_any_port_disturbs_nobody
    machine_code.Mixed.test_seats_of_both_engines_vote_together_and_take_each_others_snapshots
    operations.UnderLoad.test_a_rolling_restart_of_every_node_loses_no_request
    operations.UnderLoad.test_new_hosts_and_gateways_take_over_from_old_ones
    passing_on.UnderLoad.test_every_reply_by_http2_and_a_hop_is_right_while_gateways_fail)
  string(REGEX REPLACE "\\..*\\.test_" "." name ${test})
  add_test(NAME sanitized.${name} COMMAND Python3::Interpreter -m unittest --verbose test_${test}
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests/cluster)
  set_tests_properties(sanitized.${name} PROPERTIES TIMEOUT 900 PROCESSORS 2
                       ENVIRONMENT TERCET_BUILD=${PROJECT_BINARY_DIR})
  # A load's rate is fixed in real time, and a sanitized cluster needs two cores to keep up with it.
  if(test MATCHES "UnderLoad|Mixed")
    set_tests_properties(sanitized.${name} PROPERTIES LABELS quiet PROCESSORS 1)
  endif()
endforeach()
# It has twelve nodes, and its load runs longest. With one core a backlog grows until requests time out.
set_tests_properties(sanitized.operations.a_rolling_restart_of_every_node_loses_no_request PROPERTIES PROCESSORS 2)
