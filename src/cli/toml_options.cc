#include "cli/toml_options.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>
#include <iterator>

namespace plasmid::cli {
namespace {

[[noreturn]] void refuse(const toml::source_region& where, std::string_view why) {
  throw CLI::ConfigError(fmt::format("line {} of --config: {}", where.begin.line, why));
}

// The whole text first, since the parser would seek, and the file may be a pipe.
toml::table parse(std::istream& input) {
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

}  // namespace

std::vector<CLI::ConfigItem> TomlOptions::from_config(std::istream& input) const {
  std::vector<CLI::ConfigItem> options;
  for (const auto& [key, value] : parse(input)) {
    std::string name(key.str());
    std::ranges::replace(name, '_', '-');
    const CLI::Option* option = app_.get_option_no_throw("--" + name);
    if (option == nullptr || !option->get_configurable()) {
      refuse(value.source(), fmt::format("{} is not an option", key.str()));
    }
    const bool is_flag = option->get_expected_max() == 0;
    options.push_back({.name = name, .inputs = {as_argument(key.str(), value, is_flag)}});
  }
  return options;
}

}  // namespace plasmid::cli
