# Installs the manual's pages from `docs`, and the changelog beside them, by way of `staging`. A link to another part of the source becomes its path.

file(GLOB paths ${docs}/*.md ${docs}/../CHANGELOG.md)
foreach(path ${paths})
  get_filename_component(page ${path} NAME)
  file(READ ${path} text)
  string(REPLACE "](docs/" "](" text "${text}")
  string(REGEX REPLACE "\\[([^][]*)\\]\\(\\.\\./([^)#]*)[^)]*\\)" "\\1 (`\\2` in the source)" text "${text}")
  file(WRITE ${staging}/${page} "${text}")
  file(INSTALL ${staging}/${page} DESTINATION ${CMAKE_INSTALL_PREFIX}/share/doc/tercet)
endforeach()
