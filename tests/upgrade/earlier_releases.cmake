# Earlier releases, each built from its own sources as RELEASE/tercet. Those are kept here, so that the tests need no
# history: `git archive COMMIT CMakeLists.txt cmake src packaging 'benchmarks/*.cc' | xz -9e`.

include(ExternalProject)
add_custom_target(earlier_releases)

function(earlier_release release sha256)
  ExternalProject_Add(release_${release}
    URL ${CMAKE_CURRENT_SOURCE_DIR}/${release}/source.tar.xz
    URL_HASH SHA256=${sha256}
    DOWNLOAD_EXTRACT_TIMESTAMP ON
    PREFIX ${release}_work
    BINARY_DIR ${release}
    CMAKE_ARGS -DTERCET_TESTS=OFF "-DCMAKE_CXX_FLAGS=-O1 -w"
    BUILD_COMMAND ${CMAKE_COMMAND} --build . --target tercet
    USES_TERMINAL_BUILD ON  # One at a time, since each takes all cores.
    INSTALL_COMMAND ""
    EXCLUDE_FROM_ALL ON)
  add_dependencies(earlier_releases release_${release})
endfunction()

earlier_release(0.3.0 0b7404543a888786762c45bcfd30aa5bd62f74a350ce7cbb9b6dddfc3ad6b840)  # 9f8b2b7
earlier_release(0.4.0 cd52a6bcf16c8040096470738de4f2d16178964ca54def78278a1030fd1e9980)  # 72d5279e
