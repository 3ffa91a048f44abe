#include "s3/settings.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cstdlib>
#include <fstream>
#include <map>
#include <optional>

namespace plasmid::s3 {
namespace {

using Profile = std::map<std::string, std::string>;

std::string variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value == nullptr ? "" : value;
}

std::string first_of(std::initializer_list<std::string> choices) {
  const auto* found = std::ranges::find_if_not(choices, &std::string::empty);
  return found == choices.end() ? "" : *found;
}

bool has_only(std::string_view text, std::string_view beside_letters_and_digits) {
  return !text.empty() && std::ranges::all_of(text, [&](char letter) {
    return (letter > 0 && std::isalnum(letter) != 0) ||
           beside_letters_and_digits.find(letter) != std::string_view::npos;
  });
}

// The lines that are indented under a key without a value are one service's own, as in
// `s3.endpoint_url`. No parser of INI files in Debian knows that rule. False if the file has no
// such section.
bool read_section(const std::string& path, const std::string& heading, Profile& profile) {
  std::ifstream file(path);
  bool is_found = false;
  bool is_inside = false;
  std::string service;
  for (std::string raw; std::getline(file, raw);) {
    if (raw.starts_with("\xef\xbb\xbf")) raw.erase(0, 3);  // A byte order mark.
    std::string line = boost::trim_copy(raw);
    if (line.empty() || line.starts_with('#') || line.starts_with(';')) continue;
    if (raw.front() == line.front()) service.clear();
    const std::size_t equals = line.find_first_of("=:");
    if (line.starts_with('[')) {
      std::erase(line, '"');
      is_inside = boost::trim_copy(line.substr(1, line.find(']') - 1)) == heading;
      is_found |= is_inside;
    } else if (is_inside && equals != std::string::npos) {
      const std::string value = boost::trim_copy(line.substr(equals + 1));
      const std::string key = boost::to_lower_copy(boost::trim_copy(line.substr(0, equals)));
      profile[service + key] = value;
      if (service.empty() && value.empty()) service = key + ".";
    }
  }
  return is_found;
}

Result<Profile> read_profile() {
  const std::string asked = first_of({variable("AWS_PROFILE"), variable("AWS_DEFAULT_PROFILE")});
  const std::string name = first_of({asked, "default"});
  const std::string home = variable("HOME") + "/.aws/";
  const std::string config = first_of({variable("AWS_CONFIG_FILE"), home + "config"});
  Profile profile;
  bool is_found = name == "default" && read_section(config, name, profile);
  is_found |= read_section(config, "profile " + name, profile);
  is_found |= read_section(
      first_of({variable("AWS_SHARED_CREDENTIALS_FILE"), home + "credentials"}), name, profile);
  if (Profile own; read_section(config, "services " + profile["services"], own))
    profile["endpoint_url"] = first_of({own["s3.endpoint_url"], profile["endpoint_url"]});
  if (is_found || asked.empty()) return profile;
  return fail(ErrorCode::kInvalidArgument, "$AWS_PROFILE names no profile that exists: " + asked);
}

Result<> take_credentials(Profile& profile, Settings& settings) {
  const bool is_in_variables = !variable("AWS_ACCESS_KEY_ID").empty();
  const auto take = [&](const char* in_variables, const char* in_files) {
    return is_in_variables ? variable(in_variables) : profile[in_files];
  };
  for (const char* way : {"role_arn", "sso_session", "sso_start_url", "credential_process"}) {
    if (is_in_variables || !profile.contains(way)) continue;
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("the AWS profile has `{}`, and only keys can be used: run "
                            "`eval $(aws configure export-credentials --format env)` first",
                            way));
  }
  settings.key_id = take("AWS_ACCESS_KEY_ID", "aws_access_key_id");
  settings.secret = take("AWS_SECRET_ACCESS_KEY", "aws_secret_access_key");
  settings.token = take("AWS_SESSION_TOKEN", "aws_session_token");
  if (settings.key_id.empty() == settings.secret.empty() &&
      (settings.key_id + settings.token).find_first_of("\r\n") == std::string::npos) {
    return {};
  }
  return fail(ErrorCode::kInvalidArgument,
              "AWS credentials need both a key's id and its secret, each on one line");
}

}  // namespace

bool is_region(std::string_view text) { return has_only(text, "-"); }

Result<Url> Url::parse(std::string_view text) {
  const std::string_view rest = text.substr(std::min(text.size(), sizeof "s3://" - 1));
  const std::size_t slash = std::min(rest.find('/'), rest.size());
  Url url{std::string(rest.substr(0, slash)),
          std::string(rest.substr(std::min(slash + 1, rest.size())))};
  if (is_url(text) && has_only(url.bucket, "._-") && std::isalnum(url.bucket.front()) != 0)
    return url;
  return fail(ErrorCode::kInvalidArgument, fmt::format("'{}' is not s3://BUCKET/KEY", text));
}

// No error repeats the endpoint, which might have a password in it.
Result<Settings> Settings::from_environment() {
  Result<Profile> found = read_profile();
  if (!found) return fail(found.error());
  Profile& profile = *found;
  Settings settings;
  if (auto taken = take_credentials(profile, settings); !taken) return fail(taken.error());
  settings.ca_bundle = first_of({variable("AWS_CA_BUNDLE"), profile["ca_bundle"]});
  settings.region = first_of(
      {variable("AWS_REGION"), variable("AWS_DEFAULT_REGION"), profile["region"], "us-east-1"});
  if (!is_region(settings.region))
    return fail(ErrorCode::kInvalidArgument, settings.region + " is not the name of a region");
  const std::string attempts = first_of({variable("AWS_MAX_ATTEMPTS"), profile["max_attempts"]});
  std::from_chars(attempts.data(), attempts.data() + attempts.size(), settings.attempts);
  std::string& endpoint = settings.endpoint;
  endpoint = first_of(
      {variable("AWS_ENDPOINT_URL_S3"), variable("AWS_ENDPOINT_URL"), profile["endpoint_url"]});
  if (endpoint.ends_with('/')) endpoint.pop_back();
  if (endpoint.empty() || ((endpoint.starts_with("http://") || endpoint.starts_with("https://")) &&
                           has_only(endpoint.substr(endpoint.find("//") + 2), ".:-_[]"))) {
    return settings;
  }
  return fail(ErrorCode::kInvalidArgument, "the S3 endpoint is not http[s]://HOST[:PORT]");
}

}  // namespace plasmid::s3
