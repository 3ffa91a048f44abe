#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/toml_options.h"
#include "node/node.h"

namespace plasmid::cli {
namespace {

template <class T>
CLI::Option* add_parsed(CLI::App& app, const std::string& name, T& value,
                        Result<T> (*parse)(std::string_view), const std::string& help) {
  auto assign = [name, &value, parse](const std::string& text) {
    const Result<T> parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    value = *parsed;
  };
  return app.add_option_function<std::string>(name, assign, help);
}

void add_size(CLI::App& app, const std::string& name, std::uint64_t& value,
              const std::string& help) {
  add_parsed(app, name, value, parse_size, help)
      ->type_name("SIZE")
      ->default_str(format_size(value));
}

void add_duration(CLI::App& app, const std::string& name, Duration& value,
                  const std::string& help) {
  add_parsed(app, name, value, parse_duration, help)
      ->type_name("TIME")
      ->default_str(fmt::format("{:g}s", std::chrono::duration<double>(value).count()));
}

void add_options(CLI::App& app, NodeOptions& options) {
  app.add_option("--listen", options.listen, "Where other nodes connect")
      ->type_name("HOST:PORT")
      ->required();
  app.add_option("--socket", options.socket, "The Unix socket where workers connect")
      ->type_name("PATH")
      ->required();
  add_size(app, "--store", options.store_bytes, "Shared memory for objects, under /dev/shm");
  add_size(app, "--inflight", options.inflight_bytes, "The most bytes in transfer at once");
  app.add_option("--spill-dir", options.spill_dir, "Where primary copies go when the store is full")
      ->type_name("DIR");
  add_parsed(app, "--spill-limit", options.spill_bytes, parse_size,
             "The most to keep in --spill-dir (default: 90% of what is free)")
      ->type_name("SIZE");
  add_parsed(app, "--quota", options.quota_bytes, parse_size,
             "The most that one owner may keep on this node (default: no limit)")
      ->type_name("SIZE");
  add_duration(app, "--timeout", options.timeout,
               "How soon after a failure a waiting reader gets its error");
  add_duration(app, "--full-timeout", options.full_timeout,
               "How long a call waits for room before StoreFull");
  add_duration(app, "--orphan-time", options.orphan_time,
               "How long the objects of a silent owner are kept");
  app.add_option("--rack", options.rack,
                 "Its rack's name, so that copies go to different racks; give it to all nodes")
      ->type_name("NAME");
  app.add_option("--secret-file", options.secret_file,
                 "The cluster's secrets, one on each line; required beyond loopback")
      ->type_name("FILE");
  app.add_flag("--encrypt", options.encrypt, "TLS between nodes; give it to all of them or none");
  app.add_option("--peers", options.peers_file, "The cluster's nodes, one HOST:PORT on each line")
      ->type_name("FILE");
  app.add_option("--http", options.http, "Where to serve metrics, health, status and a web page")
      ->type_name("HOST:PORT")
      ->take_last();
  app.add_option("--advertise", options.advertise,
                 "Where others reach this node (default: --listen)")
      ->type_name("HOST:PORT");
  app.add_option("--group", options.group, "A Unix group whose members may connect too")
      ->type_name("NAME");
  app.add_option("--threads", options.threads,
                 "Threads that move bytes (default: 1, and on fast links half the cores, up to 6)")
      ->type_name("N")
      ->check(CLI::Range(1, 64).description(""));
  app.add_option("--exit-with", options.exit_with, "Stop when this process ends")->type_name("PID");
  app.set_config("--config", "", "Options in TOML, such as store = \"64GiB\"; flags override it")
      ->type_name("FILE");
  app.config_formatter(std::make_shared<TomlOptions>(app));
}

void parse(CLI::App& app, Arguments arguments) {
  app.allow_extras();  // CLI11's own complaint lists them backwards.
  try {
    app.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::FileError& error) {
    throw CLI::ValidationError("--config", error.what());
  }
  if (const auto extras = app.remaining(); !extras.empty()) {
    throw CLI::ValidationError(fmt::format("{} is not an option", extras.front()));
  }
}

}  // namespace

int node_command(Arguments arguments) {
  NodeOptions options;
  CLI::App app("Runs a node in the foreground, until SIGTERM or SIGINT.", "plasmid node");
  app.get_formatter()->column_width(32);
  app.footer(
      "SIGHUP reads --secret-file and --peers again.\n"
      "A SIZE is bytes, or has a unit: 500MB, 64GiB. A TIME is like 250ms, 10s, 5m or 1h.");
  add_options(app, options);
  try {
    parse(app, arguments);
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::ParseError& error) {
    fmt::print(stderr, "plasmid node: {}\n`plasmid node --help` lists the options.\n",
               error.what());
    return kUsageError;
  }
  if (const Result<> served = run_node(options); !served) {
    fmt::print(stderr, "plasmid node: {}\n", served.error().message);
    return kFailure;
  }
  return 0;
}

}  // namespace plasmid::cli
