#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <string>
#include <system_error>
#include <vector>

#include "cli/commands.h"

namespace plasmid::cli {

int python_command(Arguments arguments) {
  std::error_code ignored;
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self/exe", ignored);
  // The nodes that the tools start are this very program, unless the caller names another.
  ::setenv("PLASMID_BINARY", self.c_str(), /*replace=*/0);

  // In a virtual environment, the Python that has the package is installed beside this program.
  const std::filesystem::path beside = self.parent_path() / "python3";
  const std::string python = std::filesystem::exists(beside, ignored) ? beside : "python3";

  // -P: a directory named `plasmid` where the user happens to stand is not the package.
  std::vector<const char*> command{python.c_str(), "-P", "-m", "plasmid"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  command.push_back(nullptr);
  ::execvp(python.c_str(), const_cast<char* const*>(command.data()));

  fmt::print(stderr, "plasmid {}: cannot run {}: {}. This command needs the Python package.\n",
             arguments.front(), python, std::strerror(errno));
  return kFailure;
}

}  // namespace plasmid::cli
