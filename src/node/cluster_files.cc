#include "node/cluster_files.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>

#include "node/log.h"
#include "node/peers/own_name.h"
#include "os/accounts.h"
#include "os/paths.h"
#include "os/process.h"
#include "os/tcp.h"

namespace plasmid {
namespace {

constexpr std::size_t kLargestFile = kMiB;
constexpr std::size_t kShortestSecret = 16;
// A stranger's Hello is checked against each of them.
constexpr std::size_t kMostSecrets = 16;
constexpr std::string_view kHowToMakeOne = "head -c 32 /dev/urandom | base64 makes a good one";
constexpr Duration kShortestRetry = std::chrono::seconds(1);
constexpr Duration kLongestRetry = std::chrono::seconds(4);

Duration first_backoff(const NodeOptions& options) {
  return std::min(kShortestRetry, tick_length(options.timeout));
}

tl::unexpected<Error> bad_file(std::string_view option, std::string_view path,
                               std::string_view why) {
  return fail(ErrorCode::kInvalidArgument, fmt::format("in {} {}: {}", option, path, why));
}

// A cleaner of /tmp may remove the file of a running node, and anyone can then put another there.
Users who_may_replace(const std::string& path) {
  if (path.empty() || !os::is_in_public_directory(path)) return {};
  Users users{0, geteuid()};
  if (struct stat start{}; !path.starts_with('/') && stat(".", &start) == 0)
    users.insert(start.st_uid);
  for (const os::PathEntry& entry : os::entries_on_the_way(path)) users.insert(entry.status.st_uid);
  return users;
}

// Whether only `users` have had a hand in the path leading to this very file. A hard link has its
// file's owner, whoever made it.
bool was_placed_by(const Users& users, const std::string& path, const os::Fd& file) {
  const auto is_theirs = [&](const os::PathEntry& entry) {
    const struct stat& status = entry.status;
    const bool hides_its_maker =
        (!S_ISDIR(status.st_mode) && status.st_nlink > 1) ||
        (os::stands_for_many_users(status.st_uid) && os::inode_if_own(entry.path) != status.st_ino);
    return users.contains(status.st_uid) && !(entry.is_in_public && hides_its_maker);
  };
  const std::vector<os::PathEntry> way = os::entries_on_the_way(path);
  struct stat opened{};
  return !way.empty() && std::ranges::all_of(way, is_theirs) && fstat(file.get(), &opened) == 0 &&
         opened.st_dev == way.back().status.st_dev && opened.st_ino == way.back().status.st_ino;
}

// Without the white space at their ends.
Result<std::vector<std::string>> read_lines(const std::string& path, std::string_view option,
                                            const Users& owners) {
  const auto cannot_read = [&] { return os::last_error(fmt::format("read {} {}", option, path)); };
  const os::Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return cannot_read();
  if (!owners.empty() && !was_placed_by(owners, path, file)) {
    return bad_file(option, path,
                    "something on the way to it has become another user's, is a hard link that "
                    "anyone could have made, or changed as it was read");
  }
  std::string text;
  std::array<char, 4 * kKiB> part{};
  while (const ssize_t count = read(file.get(), part.data(), part.size())) {
    if (count < 0) return cannot_read();
    text.append(part.data(), count);
    if (text.size() > kLargestFile) return bad_file(option, path, "it is larger than 1 MiB");
  }
  if ((text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) && text.find('\0') < 4) {
    return bad_file(option, path, "it is in UTF-16; save it as UTF-8");
  }
  boost::erase_all(text, "\xef\xbb\xbf");     // A byte order mark, of each file that was joined.
  boost::replace_all(text, "\xc2\xa0", " ");  // A no-break space, as from a web page.
  boost::replace_all(text, "\r\n", "\n");
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\r\n"));
  for (std::string& line : lines) boost::trim(line);
  return lines;
}

// Every line opens the cluster, and whoever has seen a Hello can test guesses at leisure. So a line
// that would be a weak key spoils the whole file. The result is empty for a good line.
std::string_view weakness_of(std::string_view line) {
  if (!std::ranges::all_of(line, [](char each) { return each >= ' ' && each <= '~'; })) {
    return "is not printable ASCII, and a binary file cannot be split into secrets";
  }
  if (line.starts_with("-----")) return "is the armour of a PEM file, which anyone can guess";
  if (line.size() < kShortestSecret) return "has under 16 characters, so it could be guessed";
  return {};
}

void warn_if_public(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || (status.st_mode & S_IROTH) == 0) return;
  log::warn("secret_weak", "every user who can reach it can read it; chmod 600 it",
            {{"file", path}});
}

// The resolver would read 10.0.1 as 10.0.0.1 and 010.0.0.1 as 8.0.0.1, and would look for ever for
// a host such as tcp://n1. The result is empty for a good name.
std::string_view flaw_of(const std::string& name) {
  const Result<os::HostAndPort> parts = os::split_name(name);
  if (!parts) return "write HOST:PORT";
  const std::string& host = parts->host;
  if (parts->port == 0 || host.find_first_not_of("0.:") == std::string::npos)
    return "no node can be dialed there";
  if (host.find("://") != std::string::npos) return "write HOST:PORT, without a scheme";
  in6_addr ignored{};
  if (name.starts_with('[')) {
    return inet_pton(AF_INET6, host.c_str(), &ignored) == 1 ? "" : "only IPv6 goes in brackets";
  }
  if (boost::all(host, boost::is_any_of("0123456789."))) {
    const bool is_ipv4 = inet_pton(AF_INET, host.c_str(), &ignored) == 1;
    return is_ipv4 ? "" : "IPv4 has four numbers from 0 to 255, without leading zeros";
  }
  if (!host.starts_with('-') && boost::all(host, boost::is_alnum() || boost::is_any_of("._-")))
    return {};
  return "a host's name has only letters, digits, dots and dashes, and IPv6 goes in brackets";
}

Result<> add_names(std::string_view text, std::vector<status::Member>& members) {
  std::vector<std::string> names;
  boost::split(names, text, boost::is_any_of(",; \t\r\n"));
  std::erase(names, "");
  for (const std::string& name : names) {
    if (const std::string_view flaw = flaw_of(name); !flaw.empty()) {
      return fail(ErrorCode::kInvalidArgument,
                  fmt::format("{:?} is not an address: {}", name.substr(0, 80), flaw));
    }
    members.push_back({.name = name});
  }
  return {};
}

// A host that is not found keeps its addresses, so that an outage of DNS loses none.
std::vector<status::Member> look_up(std::span<const status::Member> earlier) {
  std::vector<status::Member> seeds;
  std::set<std::string> asked;
  for (const status::Member& seed : earlier) {
    if (!asked.insert(seed.name).second) continue;
    const Result<std::vector<Address>> addresses = os::resolve_all(seed.name);
    if (addresses) {
      for (const Address& address : *addresses) seeds.push_back({seed.name, address});
    } else {
      std::ranges::copy_if(earlier, std::back_inserter(seeds),
                           [&](const status::Member& each) { return each.name == seed.name; });
    }
  }
  return seeds;
}

bool is_host_name(const status::Member& seed) {
  return !seed.address || seed.name != seed.address->to_string();
}

// A pipe, as from a shell's <(...), would now be empty or would block.
Result<> check_can_reread(const std::string& path, std::string_view option) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || S_ISREG(status.st_mode)) return {};
  return bad_file(option, path, "only a regular file can be read again");
}

void log_bad_file(const Error& error) {
  log::warn("reload_failed", "the node goes on with what it had from that file",
            {{"error", error.message}});
}

}  // namespace

Result<std::vector<wire::Key>> read_secrets(const std::string& path, const Users& owners) {
  const auto refuse = [&](std::string_view why) {
    return bad_file("--secret-file", path, fmt::format("{}; {}", why, kHowToMakeOne));
  };
  const auto lines = read_lines(path, "--secret-file", owners);
  if (!lines) return fail(lines.error());
  std::vector<wire::Key> keys;
  for (std::size_t index = 0; index < lines->size(); ++index) {
    const std::string& line = (*lines)[index];
    if (line.empty() || line.starts_with('#')) continue;
    if (const std::string_view weakness = weakness_of(line); !weakness.empty()) {
      return refuse(fmt::format("line {} {}", index + 1, weakness));
    }
    keys.push_back(wire::key_from_secret(line));
  }
  if (keys.empty()) return refuse("it is empty, or has only comments, and needs a secret");
  if (keys.size() > kMostSecrets) {
    return bad_file("--secret-file", path, fmt::format("it has over {} secrets", kMostSecrets));
  }
  warn_if_public(path);
  return keys;
}

Result<std::vector<status::Member>> parse_seeds(const NodeOptions& options) {
  std::vector<status::Member> named;
  for (const std::string& names : options.join) {
    if (const Result<> added = add_names(names, named); !added)
      return fail(ErrorCode::kInvalidArgument, "in --join: " + added.error().message);
  }
  if (named.empty() && !options.join.empty())
    return fail(ErrorCode::kInvalidArgument, "--join names no address; give it the catalog's");
  return named;
}

Result<std::vector<status::Member>> read_seeds(const NodeOptions& options) {
  const Result<std::vector<status::Member>> named = parse_seeds(options);
  if (!named) return fail(named.error());
  std::vector<status::Member> seeds = look_up(*named);
  for (const status::Member& seed : seeds) {
    if (!seed.address)
      log::warn("peer_unknown", "it is left out until it is found", {{"peer", seed.name}});
  }
  return seeds;
}

Result<> check_reachable(const status::Member& self, std::span<const status::Member> seeds) {
  const auto is_on_loopback = [](const status::Member& member) {
    return member.address && member.address->is_loopback();
  };
  const auto remote = std::ranges::find_if(
      seeds, [&](const status::Member& seed) { return seed.address && !is_on_loopback(seed); });
  if (!is_on_loopback(self) || remote == seeds.end()) return {};
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("this node's name {} resolves to loopback, where {} cannot reach "
                          "it; give --listen and any --advertise an address of this machine on the "
                          "network, or correct the name in /etc/hosts",
                          self.name, remote->name));
}

std::vector<Address> addresses_of(std::span<const status::Member> seeds, const Address& self) {
  std::vector<Address> addresses;
  const auto add = [&](const Address& address) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  };
  for (const status::Member& seed : seeds) {
    if (seed.address) add(*seed.address);
    if (only_seems_public(seed)) add({self.ip, seed.address->port});
  }
  return addresses;
}

Reloader::Reloader(const NodeOptions& options, std::vector<status::Member> seeds,
                   os::Poller& poller, os::Fd hangups, Host& host)
    : options_(options),
      secrets_owners_(who_may_replace(options.secret_file)),
      seeds_(std::move(seeds)),
      host_(host),
      has_host_names_(std::ranges::any_of(seeds_, is_host_name)),
      backoff_(first_backoff(options)),
      hangups_(poller, std::move(hangups), *this),
      secrets_thread_(poller),
      seeds_thread_(poller) {}

void Reloader::on_ready(bool /*readable*/, bool /*writable*/) {
  if (!os::take_signal(hangups_.get())) return;
  if (options_.secret_file.empty()) return log::warn("reload_failed", "there is no --secret-file");
  reload();
}

void Reloader::on_time(Time now) {
  if (now >= reload_at_) reload();
  if (now < look_up_at_) return;
  look_up_at_ = kNever;
  is_looking_up_ = seeds_thread_.submit([this] { look_up_again(); }).has_value();
  // A catalog that has moved must be found before calls give up on it.
  if (now - away_since_ >= options_.timeout) backoff_ = std::min(2 * backoff_, kLongestRetry);
}

void Reloader::set_catalog_away(bool is_away) {
  away_since_ = is_away ? std::min(away_since_, os::now()) : kNever;
  if (!is_away) {
    backoff_ = first_backoff(options_);
    look_up_at_ = kNever;
  } else if (has_host_names_ && !is_looking_up_ && look_up_at_ == kNever) {
    look_up_at_ = os::now() + backoff_;
  }
}

void Reloader::reload() {
  reload_at_ = kNever;
  const Result<> taken = secrets_thread_.submit([this] { reload_secrets(); });
  if (taken) return;
  log::warn("reload_failed", "the node tries again every second",
            {{"error", taken.error().message}});
  reload_at_ = os::now() + kShortestRetry;
}

// It logs only once the change is in force, so that an operator can wait for the line.
void Reloader::reload_secrets() {
  const std::string& path = options_.secret_file;
  auto keys = check_can_reread(path, "--secret-file").and_then([&] {
    return read_secrets(path, secrets_owners_);
  });
  if (!keys) return log_bad_file(keys.error());
  secrets_thread_.hand_back([this, read = std::move(*keys)] {
    host_.on_secrets(read);
    log::info("secrets_reloaded", "the first is offered, and all are accepted",
              {{"secrets", std::to_string(read.size())}});
  });
}

void Reloader::look_up_again() {
  const std::vector<status::Member> earlier = std::exchange(seeds_, look_up(seeds_));
  const bool is_same = std::ranges::is_permutation(earlier, seeds_, {}, &status::Member::address,
                                                   &status::Member::address);
  seeds_thread_.hand_back([this, is_same, seeds = seeds_] {
    is_looking_up_ = false;
    if (is_same) return;
    host_.on_seeds(seeds);
    log::info("peers_found", "a name in --join has other addresses, which are now in use");
  });
}

}  // namespace plasmid
