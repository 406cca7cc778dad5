# Compiler flags and third-party libraries. Everything but glibc is linked statically.
# g++ takes the files of a unity build for headers, in which a member of a private type would be a mistake.
add_compile_options(-march=x86-64-v2 -Wall -Wextra -Werror -Wno-missing-field-initializers
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
add_compile_definitions(TOML_HEADER_ONLY=1)

# Both builds must be made in one folder, where the profile lies beside the objects.
if(TERCET_PROFILE STREQUAL "generate")
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate)
elseif(TERCET_PROFILE STREQUAL "use")
  # Threads race for the counters. What the training never ran, such as a restore, is still compiled for speed.
  add_compile_options(-fprofile-use -fprofile-correction -fprofile-partial-training -Wno-missing-profile -flto=auto)
  add_link_options(-flto=auto)
elseif(TERCET_PROFILE)
  message(FATAL_ERROR "TERCET_PROFILE is generate, use or empty")
endif()
# The plain build judges the code. Here the optimizer's guesses, and so its warnings, change with each training run.
if(TERCET_PROFILE)
  add_compile_options(-Wno-error)
endif()

find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)

add_library(tercet_third_party INTERFACE)
target_link_libraries(tercet_third_party INTERFACE Boost::headers Threads::Threads)
foreach(name absl_raw_logging_internal absl_log_severity lz4 utf8proc xxhash ssl crypto)
  find_library(TERCET_LIB_${name} lib${name}.a REQUIRED)
  target_link_libraries(tercet_third_party INTERFACE ${TERCET_LIB_${name}})
endforeach()

add_library(tercet_allocator INTERFACE)
if(TERCET_SANITIZE)
  add_compile_options(-fsanitize=${TERCET_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TERCET_SANITIZE})
else()
  find_library(TERCET_LIB_jemalloc libjemalloc_pic.a REQUIRED)
  target_sources(tercet_allocator INTERFACE ${PROJECT_SOURCE_DIR}/src/allocator.cc)
  target_link_libraries(tercet_allocator INTERFACE ${TERCET_LIB_jemalloc})
  target_link_options(tercet_allocator INTERFACE -static-libstdc++ -static-libgcc LINKER:-u,malloc)
endif()

add_library(tercet_fmt STATIC ${PROJECT_SOURCE_DIR}/src/fmt_library.cc)
set_target_properties(tercet_fmt PROPERTIES POSITION_INDEPENDENT_CODE ON)
target_link_libraries(tercet_third_party INTERFACE tercet_fmt)
