#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>

namespace plasmid::cli {

// Reads --config with a real TOML parser. CLI11's own takes an INI dialect, in which a mistake such
// as a missing quote becomes part of a value. Keys are the options' names, with - or _.
class TomlOptions final : public CLI::ConfigTOML {
 public:
  explicit TomlOptions(const CLI::App& app) : app_(app) {}

  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override;

 private:
  const CLI::App& app_;
};

}  // namespace plasmid::cli
