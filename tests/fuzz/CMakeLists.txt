# The fuzz targets, as seeded tests under any compiler, and as the libFuzzer program that tests/fuzz/run builds.
add_library(fuzz_targets STATIC
  batch.cc libfuzzer.cc link.cc log.cc message.cc peer.cc resp.cc table.cc xread.cc
  ../resp/harness.cc ../resp/memory_backend.cc ../store/fixture.cc)
foreach(part RANGE 5)
  file(CONFIGURE OUTPUT message_${part}.cc CONTENT
       "#include \"fuzz/message_types.h\"\ntemplate void tercet::fuzz::AddPart<${part}>(std::vector<tercet::fuzz::MessageType>&);\n")
  target_sources(fuzz_targets PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/message_${part}.cc)
endforeach()
target_include_directories(fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_targets PUBLIC tercet_feed tercet_gateway tercet_sim GTest::gtest)

add_executable(fuzz_test seeded_test.cc)
target_link_libraries(fuzz_test PRIVATE fuzz_targets GTest::gtest_main)
gtest_discover_tests(fuzz_test TEST_PREFIX fuzz. DISCOVERY_MODE PRE_TEST)

if(TERCET_SANITIZE MATCHES fuzzer-no-link)
  add_executable(fuzzer libfuzzer.cc)
  target_link_libraries(fuzzer PRIVATE fuzz_targets)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
endif()
