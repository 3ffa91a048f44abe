// The `plasmid` command. A node is native code; the tools around it are the Python package's.
#include <fmt/core.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <functional>
#include <iterator>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "base/units.h"
#include "catalog/server/server.h"
#include "node/memory/store_sweeper.h"
#include "node/node.h"
#include "node/startup.h"
#include "os/fd.h"
#include "os/process.h"

namespace plasmid::cli {
namespace {

// The command's name, then its options.
using Arguments = std::span<char* const>;

// Exit statuses.
constexpr int kFailure = 1;
constexpr int kUsageError = 2;

// Unlike fmt::print, this does not throw if standard error is closed.
template <class... Values>
void complain(fmt::format_string<Values...> format, Values&&... values) {
  std::fputs(fmt::format(format, std::forward<Values>(values)...).c_str(), stderr);
}

// --config

[[noreturn]] void refuse(const toml::source_region& where, std::string_view why) {
  throw CLI::ConfigError(fmt::format("line {} of --config: {}", where.begin.line, why));
}

// The whole text first, since the parser would seek, and the file may be a pipe.
toml::table parse_toml(std::istream& input) {
  try {
    return toml::parse(std::string(std::istreambuf_iterator<char>(input), {}));
  } catch (const toml::parse_error& error) {
    refuse(error.source(), error.description());
  }
}

std::string as_argument(std::string_view key, const toml::node& value, bool is_flag) {
  if (is_flag) {
    if (const auto* flag = value.as_boolean()) return flag->get() ? "true" : "false";
    refuse(value.source(), fmt::format("{} takes true or false", key));
  }
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* number = value.as_integer()) return std::to_string(number->get());
  if (const auto* number = value.as_floating_point()) return fmt::format("{:f}", number->get());
  refuse(value.source(), fmt::format("{} takes a string or a number", key));
}

// Reads --config with a real TOML parser. CLI11's own takes an INI dialect, in which a mistake such
// as a missing quote becomes part of a value. Keys are the options' names, with - or _.
class TomlOptions final : public CLI::ConfigTOML {
 public:
  explicit TomlOptions(const CLI::App& app) : app_(app) {}

  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override;

 private:
  const CLI::App& app_;
};

std::vector<CLI::ConfigItem> TomlOptions::from_config(std::istream& input) const {
  std::vector<CLI::ConfigItem> options;
  std::set<const CLI::Option*> seen;
  for (const auto& [key, value] : parse_toml(input)) {
    std::string name(key.str());
    std::ranges::replace(name, '_', '-');
    const CLI::Option* option = app_.get_option_no_throw("--" + name);
    if (option == nullptr || !option->get_configurable()) {
      refuse(value.source(), fmt::format("{} is not an option", key.str()));
    }
    if (!seen.insert(option).second) {
      refuse(value.source(), fmt::format("{} repeats or contradicts another line", key.str()));
    }
    const bool is_flag = option->get_expected_max() == 0;
    std::vector<std::string>& inputs = options.emplace_back(CLI::ConfigItem{.name = name}).inputs;
    if (value.is_array() && option->get_expected_max() > 1) {
      for (const toml::node& each : *value.as_array())
        inputs.push_back(as_argument(key.str(), each, false));
      if (inputs.empty()) refuse(value.source(), fmt::format("{} is an empty list", key.str()));
    } else {
      inputs = {as_argument(key.str(), value, is_flag)};
    }
  }
  return options;
}

// plasmid node

template <class Target, class T>
CLI::Option* add_parsed(CLI::App& app, const std::string& name, Target& value,
                        Result<T> (*parse)(std::string_view), const std::string& help) {
  auto assign = [name, &value, parse](const std::string& text) {
    const Result<T> parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    value = *parsed;
  };
  return app.add_option_function<std::string>(name, assign, help);
}

// In NodeOptions zero stands for the default, which is the opposite of a limit of nothing.
Result<std::uint64_t> parse_limit(std::string_view text) {
  Result<std::uint64_t> size = parse_size(text);
  if (!size || *size > 0) return size;
  return fail(ErrorCode::kInvalidArgument,
              "it must be more than 0; leave it out to get the default");
}

// No shell expands a tilde in --config, or after an equals sign.
Result<std::string> parse_path(std::string_view text) {
  if (!text.starts_with('~')) return std::string(text);
  const char* home = secure_getenv("HOME");
  if ((text != "~" && !text.starts_with("~/")) || home == nullptr || *home != '/') {
    return fail(ErrorCode::kInvalidArgument,
                "only ~/ is expanded, and only if $HOME is set; give the whole path");
  }
  return home + std::string(text.substr(1));
}

void add_size(CLI::App& app, const std::string& name, std::uint64_t& value,
              const std::string& help) {
  add_parsed(app, name, value, parse_size, help)->type_name("SIZE");
}

void add_duration(CLI::App& app, const std::string& name, Duration& value,
                  const std::string& help) {
  add_parsed(app, name, value, parse_duration, help)
      ->type_name("TIME")
      ->default_str(fmt::format("{:g}s", std::chrono::duration<double>(value).count()));
}

void add_times(CLI::App& app, NodeOptions& options) {
  add_duration(app, "--timeout", options.timeout,
               "How soon after a failure a waiting reader gets its error");
  add_duration(app, "--full-timeout", options.full_timeout,
               "How long a call waits for room before StoreFull");
  add_duration(app, "--orphan-time", options.orphan_time,
               "After this long, a silent worker's objects give way if room is short");
  add_parsed(app, "--drain-time", options.drain_time, parse_duration,
             "Exit this long after SIGTERM, even with last copies; by default it stays for those")
      ->type_name("TIME");
}

void add_room(CLI::App& app, NodeOptions& options) {
  add_size(app, "--store", options.store_bytes,
           "Shared memory for objects (default: half of what is free, up to 64GiB)");
  add_size(app, "--inflight", options.inflight_bytes,
           "The most bytes in transfer at once (default: 64MiB, if memory allows)");
  add_parsed(
      app, "--heap", options.heap_bytes, parse_limit,
      "Memory to commit for records, 170 bytes an object (default: what is free, up to 4GiB or an "
      "eighth of the store)")
      ->type_name("SIZE");
  add_parsed(app, "--spill-dir", options.spill_dir, parse_path,
             "Where primary copies go when the store is full")
      ->type_name("DIR");
  add_parsed(app, "--spill-limit", options.spill_bytes, parse_limit,
             "The most to keep in --spill-dir (default: 90% of what is free)")
      ->type_name("SIZE");
  add_parsed(app, "--quota", options.quota_bytes, parse_limit,
             "The most that one owner may keep on this node (default: no limit)")
      ->type_name("SIZE");
}

void add_secrets(CLI::App& app, NodeOptions& options) {
  add_parsed(app, "--secret-file", options.secret_file, parse_path,
             "The cluster's secrets, one on each line; required beyond loopback")
      ->type_name("FILE");
  app.add_flag("--encrypt,!--no-encrypt")
      ->description("Encryption between nodes, on all or none (default: on, unless on loopback)")
      ->take_last();
}

void refuse_peers(const std::string& /*file*/) {
  throw CLI::ValidationError(
      "--peers and `peers` in --config have gone: a catalog knows the members. Run `plasmid "
      "catalog "
      "--dir DIR --init` once, keep `plasmid catalog --dir DIR --listen HOST:PORT` running, and "
      "give every node --join HOST:PORT instead");
}

void add_launchers_options(CLI::App& app, NodeOptions& options) {
  app.add_option("--exit-with", options.exit_with, "Stop when this process ends")->type_name("PID");
  app.add_flag("--slurm-task", options.is_slurm_task)->group("")->excludes("--exit-with");
}

void add_options(CLI::App& app, NodeOptions& options) {
  app.add_option("--listen", options.listen, "Where other nodes connect; HOST may be an interface")
      ->type_name("HOST:PORT")
      ->required();
  add_parsed(app, "--socket", options.socket, parse_path, "The Unix socket where workers connect")
      ->type_name("PATH")
      ->required();
  add_room(app, options);
  add_times(app, options);
  app.add_option("--rack", options.rack,
                 "Its rack's name, so that copies go to different racks; give it to all nodes")
      ->type_name("NAME");
  add_secrets(app, options);
  app.add_option("--join", options.join, "The catalogs, or any member (default: a cluster of one)")
      ->type_name("HOST:PORT[,...]");
  app.add_option_function<std::string>("--peers", refuse_peers)->group("")->expected(0, 1);
  app.add_option("--http", options.http, "Where to serve metrics, health, status and a web page")
      ->type_name("HOST:PORT")
      ->take_last();
  app.add_option("--advertise", options.advertise,
                 "Where others reach this node (default: --listen)")
      ->type_name("HOST:PORT");
  app.add_option("--group", options.group, "A Unix group whose members may connect too")
      ->type_name("NAME");
  app.add_flag("--last-life", options.is_last_life)->group("");
  app.add_flag("--immutable-datasets", options.immutable_datasets,
               "Not even root can change or remove datasets; needs CAP_LINUX_IMMUTABLE");
  app.add_flag("--keep-oom-scores", options.keep_oom_scores,
               "Do not make the node the last choice of the kernel's OOM killer");
  app.add_option("--threads", options.threads,
                 "Threads that move bytes (default: 1, and on fast links half the cores, up to 9)")
      ->type_name("N")
      ->check(CLI::Range(1, 64).description(""));
  add_launchers_options(app, options);
}

// Last first, as CLI11 takes them. It would give `--name=` the next word as its value.
std::vector<std::string> words_of(Arguments arguments) {
  std::vector<std::string> words;
  for (const std::string_view word : arguments.subspan(1)) {
    const bool has_empty_value = word.starts_with("--") && word.find('=') == word.size() - 1;
    words.emplace_back(word.substr(0, word.size() - (has_empty_value ? 1 : 0)));
    if (has_empty_value) words.emplace_back();
  }
  std::ranges::reverse(words);
  return words;
}

void parse(CLI::App& app, Arguments arguments) {
  app.allow_extras();  // CLI11's own complaint lists them backwards.
  try {
    app.parse(words_of(arguments));
  } catch (const CLI::FileError& error) {
    throw CLI::ValidationError("--config", error.what());
  }
  if (const auto extras = app.remaining(); !extras.empty()) {
    throw CLI::ValidationError(fmt::format("{} is not an option", extras.front()));
  }
  for (const CLI::Option* option : app.get_options()) {
    for (const std::string& value : option->results()) {
      if (value.starts_with("--"))
        throw CLI::ValidationError(option->get_name(), "it has no value before " + value);
    }
  }
}

// Adds --config, parses the arguments into `options`, checks them, and then calls `serve`.
int run_service(CLI::App& app, Arguments arguments, NodeOptions& options,
                const std::function<Result<>()>& check_options,
                const std::function<Result<int>()>& serve) {
  os::end_at_stop_signals();
  app.get_formatter()->column_width(32);
  app.set_config("--config", "", "Options in TOML, such as timeout = \"10s\"; flags override it")
      ->type_name("FILE");
  app.config_formatter(std::make_shared<TomlOptions>(app));
  try {
    parse(app, arguments);
    if (app.count("--encrypt") > 0) options.encrypt = app["--encrypt"]->as<bool>();
    if (const Result<> valid = check_options(); !valid)
      throw CLI::ValidationError(valid.error().message);
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::ParseError& error) {
    complain("{0}: {1}\n`{0} --help` lists the options.\n", app.get_name(), error.what());
    return kUsageError;
  }
  const Result<int> status = serve();
  if (!status) complain("{}: {}\n", app.get_name(), status.error().message);
  return status.value_or(kFailure);
}

int node_command(Arguments arguments) {
  NodeOptions options;
  CLI::App app("Runs a node in the foreground. SIGTERM drains it, and SIGINT stops it at once.",
               "plasmid node");
  app.footer(
      "SIGHUP reads --secret-file again.\n"
      "A SIZE is bytes, or has a unit: 500MB, 64GiB. A TIME is like 250ms, 10s, 5m or 1h.");
  add_options(app, options);
  return run_service(
      app, arguments, options, [&] { return check_node_options(options); },
      [&] { return run_node(options); });
}

// plasmid catalog

void add_etcd(CLI::App& app, catalog::EtcdOptions& etcd) {
  CLI::Option* urls =
      app.add_option("--etcd", etcd.urls, "In place of --dir: etcd's members. One catalog leads")
          ->type_name("URL[,...]")
          ->delimiter(',');
  app.add_option("--etcd-prefix", etcd.prefix, "Its keys there begin with this and a slash")
      ->type_name("TEXT")
      ->capture_default_str();
  const auto add_file = [&](const char* name, std::string& path, const char* help) {
    return add_parsed(app, name, path, parse_path, help)->type_name("FILE")->needs(urls);
  };
  add_file("--etcd-ca", etcd.ca_file, "What has signed etcd's certificates, for https://");
  add_file("--etcd-cert", etcd.cert_file, "A certificate to show etcd")
      ->needs(add_file("--etcd-key", etcd.key_file, "That certificate's key"));
}

int catalog_command(Arguments arguments) {
  catalog::ServerOptions options;
  NodeOptions& shared = options.shared;
  CLI::App app(
      "Runs the catalog, which records a cluster's members, jobs, saved objects and frees.",
      "plasmid catalog");
  app.footer("SIGHUP reads --secret-file again. A TIME is like 250ms, 10s, 5m or 1h.");
  add_parsed(app, "--dir", options.dir, parse_path, "Where it keeps its records, on a local disk")
      ->type_name("DIR");
  add_etcd(app, options.etcd);
  app.add_flag("--init", options.initializes,
               "Begin a new cluster in --dir or --etcd, and exit. With both, move --dir to etcd")
      ->configurable(false);
  app.add_option("--listen", shared.listen, "Where nodes connect; HOST may be an interface")
      ->type_name("HOST:PORT");
  add_secrets(app, shared);
  add_parsed(app, "--timeout", shared.timeout, parse_duration,
             "How long it waits for a silent node (default: the nodes' --timeout)")
      ->type_name("TIME")
      ->each([&](const std::string& /*text*/) { options.has_timeout = true; });
  add_duration(app, "--retire-after", options.retire_after,
               "A member that is down for this long leaves the list");
  app.add_option("--http", shared.http, "Where to serve metrics and health")
      ->type_name("HOST:PORT");
  app.add_flag("--no-sync", options.skips_syncs,
               "Never wait for the disk; only for a cluster that ends with this machine");
  add_launchers_options(app, shared);
  return run_service(
      app, arguments, shared, [&] { return catalog::check_options(options); },
      [&] { return catalog::run_server(options); });
}

// The other commands

// Python ignores these two as it starts, so only this program can tell whether the caller did.
void note_ignored_signals() {
  std::string numbers;
  for (const int number : {SIGPIPE, SIGXFSZ}) {
    struct sigaction action{};
    sigaction(number, nullptr, &action);
    if (action.sa_handler == SIG_IGN) numbers += fmt::format("{} ", number);
  }
  ::setenv("_PLASMID_IGNORED_SIGNALS", numbers.c_str(), /*replace=*/1);
}

// Becomes `python -m plasmid ARGUMENTS`. Returns only if it cannot.
int python_command(Arguments arguments) {
  std::error_code ignored;
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self/exe", ignored);
  if (std::string_view(arguments.front()) == "run") {
    note_ignored_signals();  // It takes that variable away again, and starts no node.
  } else {
    // The nodes that the tools start are this very program, unless the caller names another.
    ::setenv("PLASMID_BINARY", self.c_str(), /*replace=*/0);
  }

  // In a virtual environment, the Python that has the package is installed beside this program.
  const std::filesystem::path beside = self.parent_path() / "python3";
  const std::string python = std::filesystem::exists(beside, ignored) ? beside : "python3";

  // -P: a directory named `plasmid` where the user happens to stand is not the package.
  std::vector<const char*> command{python.c_str(), "-P", "-m", "plasmid"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  command.push_back(nullptr);
  ::execvp(python.c_str(), const_cast<char* const*>(command.data()));

  complain("plasmid {}: cannot run {}: {}. This command needs the Python package.\n",
           arguments.front(), python, std::strerror(errno));
  return kFailure;
}

struct Command {
  std::string_view name;
  std::string_view summary;
  int (*run)(Arguments);
};

constexpr std::array kCommands{
    Command{"node", "Run a node in the foreground", node_command},
    Command{"catalog", "Run a cluster's catalog in the foreground", catalog_command},
    Command{"up", "Start a cluster on this machine", python_command},
    Command{"down", "Stop the cluster that `up` started", python_command},
    Command{"slurm", "Run a command with a node on each machine of a Slurm job", python_command},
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
    Command{"stop", "Drain this machine's node and stop it, or end the whole cluster",
            python_command},
    Command{"jobs", "List the cluster's jobs, or make or end one", python_command},
    Command{"save", "Save a job to a directory or to S3", python_command},
    Command{"load", "Make a job from a save", python_command},
    Command{"remove", "Declare a dead node gone, and reclaim what its workers owned",
            python_command},
    Command{"bench", "Run a benchmark", python_command},
};

std::string usage() {
  std::string text =
      "Plasmid, a distributed shared-memory object store.\n\n"
      "Usage: plasmid COMMAND [OPTIONS]\n"
      "       plasmid --version\n\n"
      "Commands:\n";
  for (const Command& command : kCommands) {
    text += fmt::format("  {:<9}{}\n", command.name, command.summary);
  }
  return text +
         "\n`plasmid COMMAND --help` describes each. To try them, start with `plasmid up`.\n";
}

int run(Arguments arguments) {
  if (arguments.empty()) {
    complain("{}", usage());
    return kUsageError;
  }
  const std::string_view name = arguments.front();
  if (name == "help" && arguments.size() > 1) {
    std::string option = "--help";
    return run(std::array{arguments[1], option.data()});
  }
  if (name == "--help" || name == "-h" || name == "help") {
    fmt::print("{}", usage());
    return 0;
  }
  if (name == "--version") {
    fmt::print("plasmid {}\n", PLASMID_VERSION);
    return 0;
  }
  if (name == StoreSweeper::kArgument) return StoreSweeper::run();
  const auto* command = std::ranges::find(kCommands, name, &Command::name);
  if (command == kCommands.end()) {
    complain("plasmid: '{}' is not a command; `plasmid --help` lists them\n", name);
    return kUsageError;
  }
  return command->run(arguments);
}

}  // namespace
}  // namespace plasmid::cli

int main(int argc, char** argv) {
  plasmid::os::occupy_standard_descriptors();
  return plasmid::cli::run(std::span(argv, argc).subspan(1));
}
