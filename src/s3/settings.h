// Where a bucket is, and who asks it. It all comes from the usual AWS_* variables and files: no
// metadata service is asked, and no program is run.
#pragma once

#include <string>
#include <string_view>

#include "plasmid/error.h"

namespace plasmid::s3 {

inline bool is_url(std::string_view text) { return text.starts_with("s3://"); }

// As in other tools, the key is not percent-encoded.
struct Url {
  static Result<Url> parse(std::string_view text);

  std::string bucket;
  std::string key;
};

struct Settings {
  static Result<Settings> from_environment();

  std::string endpoint;  // Such as http://host:9000. Empty for Amazon's.
  std::string region;
  std::string key_id;  // Empty for requests that are not signed.
  std::string secret;
  std::string token;
  std::string ca_bundle;
  int attempts = 8;
};

// Whether it can be a part of a host's name.
bool is_region(std::string_view text);

}  // namespace plasmid::s3
