// Version 4 of AWS's signature. libcurl has one only since 7.75, and that of Debian 12 signs
// queries and escaped paths wrongly.
#pragma once

#include <ctime>
#include <map>
#include <string>
#include <vector>

#include "s3/settings.h"

namespace plasmid::s3 {

// Percent-encodes all but letters, digits, "-._~", and `spared`.
std::string escape(std::string_view text, std::string_view spared = "");

struct Target {
  std::string method;
  std::string host;
  std::string path;   // These two are escaped,
  std::string query;  // and this is sorted, with a "=" after each name.
};

// Adds those that say who asks to the `headers`, which they then cover. Each is "name:value", with
// its name in lower case.
std::vector<std::string> sign(const Target& target, const Settings& settings, std::time_t now,
                              std::vector<std::string> headers);

}  // namespace plasmid::s3
