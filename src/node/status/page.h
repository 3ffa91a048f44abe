// The files of page/, which cmake/Page.cmake builds into the program.
#pragma once

#include <string_view>

namespace plasmid::status {

struct PageFile {
  std::string_view path;
  std::string_view type;
  std::string_view text;
};

const PageFile* find_page_file(std::string_view path);

}  // namespace plasmid::status
