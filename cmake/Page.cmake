# Builds the web page's files into the node, so that it has nothing to install or to find.
set(page_files "")
foreach(entry "/;index.html;text/html" "/page.css;page.css;text/css"
              "/page.js;page.js;text/javascript")
  list(POP_FRONT entry path name type)
  set(source ${PROJECT_SOURCE_DIR}/src/node/status/page/${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} text)
  string(APPEND page_files "{\"${path}\", \"${type}; charset=utf-8\", R\"page(${text})page\"},\n")
endforeach()

file(CONFIGURE OUTPUT generated/page.cc @ONLY CONTENT [[
#include "node/status/http_server.h"

namespace plasmid::status {

const PageFile* find_page_file(std::string_view path) {
  static constexpr PageFile kFiles[]{@page_files@};
  for (const PageFile& file : kFiles) {
    if (file.path == path) return &file;
  }
  return nullptr;
}

}  // namespace plasmid::status
]])
target_sources(plasmid_node PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated/page.cc)
