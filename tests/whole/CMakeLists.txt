# Whole clusters in the simulator: the harness, the tests on it, and the program that sweeps seeds.
file(GLOB harness_sources CONFIGURE_DEPENDS harness/*.cc)
add_library(whole_harness STATIC ${harness_sources})
tercet_unity(whole_harness)
target_include_directories(whole_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(whole_harness PUBLIC tercet_node tercet_gateway tercet_feed tercet_control tercet_probe tercet_sim)

file(GLOB test_sources CONFIGURE_DEPENDS *.cc)
add_executable(whole_test ${test_sources})
tercet_unity(whole_test)
target_link_libraries(whole_test PRIVATE whole_harness GTest::gmock_main)
gtest_discover_tests(whole_test TEST_PREFIX whole. DISCOVERY_MODE PRE_TEST)

# The simulator's library has the target name tercet_sim.
add_executable(sweep sweep/main.cc)
set_target_properties(sweep PROPERTIES OUTPUT_NAME tercet_sim RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(sweep PRIVATE whole_harness tercet_allocator)

add_executable(tercet_fleet fleet/main.cc)
set_target_properties(tercet_fleet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(tercet_fleet PRIVATE whole_harness tercet_allocator)

# The open bugs, which `make known-issues` runs and ctest does not.
file(GLOB known_sources CONFIGURE_DEPENDS ../known/*.cc)
add_executable(known_test ${known_sources})
tercet_unity(known_test)
set_target_properties(known_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(known_test PRIVATE whole_harness GTest::gmock_main)
