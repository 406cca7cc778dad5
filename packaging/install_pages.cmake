# Installs the manual's pages from `docs`, by way of `staging`. A link to another part of the source becomes its path.

file(GLOB pages RELATIVE ${docs} ${docs}/*.md)
foreach(page ${pages})
  file(READ ${docs}/${page} text)
  string(REGEX REPLACE "\\[([^][]*)\\]\\(\\.\\./([^)#]*)[^)]*\\)" "\\1 (`\\2` in the source)" text "${text}")
  file(WRITE ${staging}/${page} "${text}")
  file(INSTALL ${staging}/${page} DESTINATION ${CMAKE_INSTALL_PREFIX}/share/doc/tercet)
endforeach()
