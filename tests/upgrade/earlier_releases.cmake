# Earlier releases, each built from its own sources as RELEASE/tercet. Those are kept here, so that the tests need no
# history: `git archive COMMIT CMakeLists.txt cmake src packaging 'benchmarks/*.cc' | xz -9e`.

include(ExternalProject)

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
endfunction()

# The releases that `make test` rolls to today's program. What the earlier ones wrote is stored beside this file.
earlier_release(0.5.0 c015cef66cf2a98ac9bfd74cd4e5de8cdf3c32445c3254742966545919373152)  # 128f9466
earlier_release(0.6.0 275a508f91f0dc0e84aad2596102dfc8a372248e61959cd7c039de001a03060d)  # e838c61a
