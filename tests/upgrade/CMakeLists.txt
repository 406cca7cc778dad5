foreach(release 0.1.0 0.2.0 0.4.0)
  foreach(name stopped killed)
    file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/${release}/${name}.tar.xz
         DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/${release}
         PATTERNS "${name}/write-*" "${name}/merge-*" "${name}/backup-*" "${name}/control-*" "${name}/*.json")
  endforeach()
endforeach()

add_executable(upgrade_test first_release_test.cc fourth_version_test.cc version_test.cc)
target_compile_definitions(upgrade_test PRIVATE STORED_CLUSTERS="${CMAKE_CURRENT_BINARY_DIR}")
target_link_libraries(upgrade_test PRIVATE whole_harness GTest::gmock_main)
gtest_discover_tests(upgrade_test TEST_PREFIX upgrade. DISCOVERY_MODE PRE_TEST)

include(earlier_releases.cmake)
include(next_release.cmake)
add_executable(rolling_test rolling_test.cc)
target_link_libraries(rolling_test PRIVATE whole_harness next_release GTest::gmock_main)

# These compile all of src/ again, so only `make test` builds them.
option(TERCET_NEXT_RELEASE "Build the program a second time, with added fields, for the tests of rolling upgrades" OFF)
if(TERCET_NEXT_RELEASE)
  gtest_discover_tests(rolling_test TEST_PREFIX upgrade. DISCOVERY_MODE PRE_TEST)
else()
  set_target_properties(next_parts tercet_next next_release rolling_test PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
