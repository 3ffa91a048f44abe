// The `plasmid` command. A node is native code; the tools around it are the Python package's.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <span>
#include <string>
#include <string_view>

#include "cli/commands.h"

namespace plasmid::cli {
namespace {

struct Command {
  std::string_view name;
  std::string_view summary;
  int (*run)(Arguments);
};

constexpr std::array kCommands{
    Command{"node", "Run a node in the foreground", node_command},
    Command{"up", "Start a cluster on this machine", python_command},
    Command{"down", "Stop the cluster that `up` started", python_command},
    Command{"status", "Print the cluster's state once, as text or JSON", python_command},
    Command{"top", "Watch the whole cluster: memory, rates, waits, nodes in trouble",
            python_command},
    Command{"run", "Run a command with datasets as read-only files", python_command},
    Command{"put", "Save a file or a directory as a dataset, and print its name", python_command},
    Command{"get", "Fetch a dataset or an object, and write it out", python_command},
    Command{"free", "Remove datasets or objects from every node", python_command},
    Command{"ls", "List the cluster's datasets", python_command},
    Command{"sweep", "Remove the files that killed nodes have left in /dev/shm", python_command},
    Command{"drain", "Move a node's objects to others, so that it can be stopped", python_command},
    Command{"bench", "Run a benchmark", python_command},
};

void print_usage(std::FILE* out) {
  fmt::print(out,
             "Plasmid, a distributed shared-memory object store.\n\n"
             "Usage: plasmid COMMAND [OPTIONS]\n"
             "       plasmid --version\n\n"
             "Commands:\n");
  for (const Command& command : kCommands) {
    fmt::print(out, "  {:<8}{}\n", command.name, command.summary);
  }
  fmt::print(out,
             "\n`plasmid COMMAND --help` describes each. To try them, start with `plasmid up`.\n");
}

int run(Arguments arguments) {
  if (arguments.empty()) {
    print_usage(stderr);
    return kUsageError;
  }
  const std::string_view name = arguments.front();
  if (name == "help" && arguments.size() > 1) {
    std::string option = "--help";
    return run(std::array{arguments[1], option.data()});
  }
  if (name == "--help" || name == "-h" || name == "help") {
    print_usage(stdout);
    return 0;
  }
  if (name == "--version") {
    fmt::print("plasmid {}\n", PLASMID_VERSION);
    return 0;
  }
  const auto* command = std::ranges::find(kCommands, name, &Command::name);
  if (command == kCommands.end()) {
    fmt::print(stderr, "plasmid: '{}' is not a command; `plasmid --help` lists them\n", name);
    return kUsageError;
  }
  return command->run(arguments);
}

}  // namespace
}  // namespace plasmid::cli

int main(int argc, char** argv) { return plasmid::cli::run(std::span(argv, argc).subspan(1)); }
