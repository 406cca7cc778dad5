# The next release, as far as formats go: today's sources with one more version, and one more field in structs that
# reach the wire, the disks and etcd. It is built as the program tercet_next, and as a library for the simulator.

set(edits ${CMAKE_CURRENT_BINARY_DIR}/next)

function(read_source file)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${file})
  file(READ ${PROJECT_SOURCE_DIR}/src/${file} text)
  set(text "${text}" PARENT_SCOPE)
endfunction()

# add_field(FILE STRUCT...): the edited header is found before the real one.
function(add_field file)
  read_source(${file})
  foreach(struct ${ARGN})
    string(FIND "${text}" "\nstruct ${struct} {\n" start)
    if(start EQUAL -1)
      message(FATAL_ERROR "src/${file} has no struct ${struct}")
    endif()
    string(SUBSTRING "${text}" ${start} -1 rest)
    string(FIND "${rest}" "\n};" length)
    math(EXPR end "${start} + ${length}")
    string(SUBSTRING "${text}" 0 ${end} before)
    string(SUBSTRING "${text}" ${end} -1 after)
    set(text "${before}\n  std::string added = \"added to ${struct}\";${after}")
  endforeach()
  file(CONFIGURE OUTPUT ${edits}/${file} CONTENT "@text@" @ONLY)
endfunction()

add_field(cluster/messages.h CheckIn CheckInReply)
add_field(control/state/records.h NodeRecord)
add_field(deep/common/manifest.h Manifest)
add_field(deep/holder/saved_manifests.h SavedManifest)
add_field(log/wal/lineage.h Opening)
add_field(log/protocol/messages.h LogFrame)

read_source(base/version.cc)
string(REGEX REPLACE "(\\.newest = [0-9]+)" "\\1 + 1" text "${text}")
file(CONFIGURE OUTPUT ${edits}/version.cc CONTENT "@text@" @ONLY)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*/*.cc)
list(FILTER sources EXCLUDE REGEX "/src/sim/|/src/base/version.cc$")
add_library(next_parts STATIC ${sources} ${edits}/version.cc)
tercet_unity(next_parts)
target_include_directories(next_parts PUBLIC ${edits} ${PROJECT_SOURCE_DIR}/src ${PROJECT_BINARY_DIR}/embedded)
target_compile_definitions(next_parts PRIVATE TERCET_VERSION="${PROJECT_VERSION}-next")
target_compile_options(next_parts PUBLIC -O1 -g0 -fPIC -fvisibility=hidden)
target_compile_options(next_parts PRIVATE -w)  # These flags give false warnings, and the real build judges the sources.
target_include_directories(next_parts SYSTEM PUBLIC ${Boost_INCLUDE_DIRS})

add_executable(tercet_next ${PROJECT_SOURCE_DIR}/src/main.cc)
target_link_libraries(tercet_next PRIVATE next_parts tercet_third_party tercet_allocator)

# Linters are to see each source file once.
set_target_properties(next_parts tercet_next PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

# Its symbols are hidden, so one process can run both releases.
add_library(next_release SHARED next_release.cc)
target_link_libraries(next_release PRIVATE next_parts tercet_fmt ${TERCET_LIB_lz4} utf8proc xxhash crypto)
target_link_options(next_release PRIVATE LINKER:-Bsymbolic LINKER:--no-undefined)
