#include "node/cluster_files.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>

#include "node/log.h"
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
constexpr Duration kLongestRetry = std::chrono::seconds(16);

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

Result<> add_names(std::string_view text, bool are_seeds, std::vector<status::Member>& members) {
  std::vector<std::string> names;
  boost::split(names, text, boost::is_any_of(",; \t\r\n"));
  std::erase(names, "");
  for (const std::string& name : names) {
    if (const std::string_view flaw = flaw_of(name); !flaw.empty()) {
      return fail(ErrorCode::kInvalidArgument,
                  fmt::format("{:?} is not a node's address: {}", name.substr(0, 80), flaw));
    }
    members.push_back({.name = name, .is_seed = are_seeds});
  }
  return {};
}

// Of the lines that name one node, the first stays.
void drop_repeats(std::vector<status::Member>& peers) {
  std::set<std::pair<bool, std::string>> seen;
  std::erase_if(peers, [&](const status::Member& peer) {
    return !seen.emplace(peer.is_seed, peer.address ? peer.address->to_string() : peer.name).second;
  });
}

void look_up(status::Member& member, std::span<const status::Member> earlier) {
  const Result<Address> address = os::resolve(member.name);
  if (address) return static_cast<void>(member.address = *address);
  const auto known = std::ranges::find(earlier, member.name, &status::Member::name);
  if (known != earlier.end()) member.address = known->address;
  log::warn("peer_unknown",
            member.address ? "its last address is kept" : "it is left out until it is found",
            {{"peer", member.name}, {"error", address.error().message}});
}

bool needs_look_up(const std::set<Address>& missing, const status::Member& peer) {
  return !peer.address || missing.contains(*peer.address);
}

// A name in --join may stand for many nodes, and the resolver puts this machine's own address
// first.
void add_other_addresses(std::vector<status::Member>& peers, const std::string& seed) {
  const std::vector<os::LocalAddress> locals = os::local_addresses();
  for (const Address& address : os::resolve_all(seed).value_or(std::vector<Address>())) {
    const auto has_it = [&](const os::LocalAddress& local) { return local.host.ip == address.ip; };
    if (!address.is_loopback() && std::ranges::none_of(locals, has_it))
      peers.push_back({seed, address, true});
  }
  drop_repeats(peers);
}

std::set<std::string> names_of_seeds(std::span<const status::Member> peers) {
  std::set<std::string> names;
  for (const status::Member& peer : peers) {
    if (peer.is_seed && peer.address && peer.name != peer.address->to_string())
      names.insert(peer.name);
  }
  return names;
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

Result<std::vector<status::Member>> read_peers(const NodeOptions& options,
                                               std::span<const status::Member> earlier,
                                               const Users& owners) {
  const std::string& path = options.peers_file;
  const auto lines =
      path.empty() ? std::vector<std::string>() : read_lines(path, "--peers", owners);
  if (!lines) return fail(lines.error());
  std::vector<status::Member> peers;
  for (std::size_t index = 0; index < lines->size(); ++index) {
    const std::string line = (*lines)[index].substr(0, (*lines)[index].find('#'));
    if (const Result<> added = add_names(line, false, peers); !added) {
      return bad_file("--peers", path,
                      fmt::format("line {} ({:.80}): {}", index + 1, line, added.error().message));
    }
  }
  for (const std::string& seeds : options.join) {
    if (const Result<> added = add_names(seeds, true, peers); !added) {
      return fail(ErrorCode::kInvalidArgument, "in --join: " + added.error().message);
    }
  }
  for (status::Member& peer : peers) look_up(peer, earlier);
  for (const std::string& seed : names_of_seeds(peers)) add_other_addresses(peers, seed);
  drop_repeats(peers);
  return peers;
}

Result<> check_reachable(const status::Member& self, std::span<const status::Member> peers) {
  const auto is_on_loopback = [](const status::Member& member) {
    return member.address && member.address->is_loopback();
  };
  const auto remote = std::ranges::find_if(
      peers, [&](const status::Member& peer) { return peer.address && !is_on_loopback(peer); });
  if (!is_on_loopback(self) || remote == peers.end()) return {};
  return fail(
      ErrorCode::kInvalidArgument,
      fmt::format("this node's name {} resolves to loopback, where its peer {} cannot reach "
                  "it; give --listen and any --advertise an address of this machine on the "
                  "network, or correct the name in /etc/hosts",
                  self.name, remote->name));
}

void recognise_self(const status::Member& self, std::vector<status::Member>& peers) {
  for (status::Member& peer : peers) {
    const std::optional<Address> address = peer.address;
    if (self.address->is_loopback()) break;
    if (!address || !address->is_loopback() || address->port != self.address->port) continue;
    if (peer.name != address->to_string()) peer.address = self.address;
    if (peer.name.starts_with("localhost"))
      peer.name = self.name;  // It means another node to others.
  }
  drop_repeats(peers);
}

bool has_unknown(std::span<const status::Member> peers) {
  return std::ranges::any_of(peers, [](const status::Member& peer) { return !peer.address; });
}

std::vector<Address> addresses_of(std::span<const status::Member> peers, bool are_seeds) {
  std::vector<Address> addresses;
  for (const status::Member& peer : peers) {
    if (peer.address && peer.is_seed == are_seeds) addresses.push_back(*peer.address);
  }
  return addresses;
}

Reloader::Reloader(const NodeOptions& options, status::Member self,
                   std::vector<status::Member> peers, os::Poller& poller, os::Fd hangups,
                   Host& host)
    : options_(options),
      self_(std::move(self)),
      secrets_owners_(who_may_replace(options.secret_file)),
      peers_owners_(who_may_replace(options.peers_file)),
      peers_(std::move(peers)),
      host_(host),
      backoff_(kShortestRetry),
      hangups_(poller, std::move(hangups), *this),
      secrets_thread_(poller),
      peers_thread_(poller) {
  plan_look_up(peers_);
}

void Reloader::on_ready(bool /*readable*/, bool /*writable*/) {
  if (!os::take_signal(hangups_.get())) return;
  if (options_.secret_file.empty() && options_.peers_file.empty()) {
    return log::warn("reload_failed", "the node has neither --secret-file nor --peers to read");
  }
  reload();
}

void Reloader::on_time(Time now) {
  if (now >= reload_at_) reload();
  if (now < look_up_at_) return;
  is_looking_up_ =
      peers_thread_.submit([this, missing = missing_] { look_up_again(missing); }).has_value();
  look_up_at_ = is_looking_up_ ? kNever : now + backoff_;
}

void Reloader::set_missing(std::set<Address> missing) {
  const bool has_more = !std::ranges::includes(missing_, missing);
  missing_ = std::move(missing);
  if (!has_more) return;
  backoff_ = kShortestRetry;
  if (!is_looking_up_) look_up_at_ = std::min(look_up_at_, os::now() + backoff_);
}

void Reloader::reload() {
  reload_at_ = kNever;
  submit_reload(secrets_thread_, [this] {
    if (!options_.secret_file.empty()) reload_secrets();
    if (options_.peers_file.empty()) return;
    secrets_thread_.hand_back([this] { submit_reload(peers_thread_, [this] { reload_peers(); }); });
  });
}

void Reloader::submit_reload(JobThread& thread, JobThread::Job job) {
  const Result<> taken = thread.submit(std::move(job));
  if (taken) return;
  log::warn("reload_failed", "the node tries again every second",
            {{"error", taken.error().message}});
  reload_at_ = os::now() + kShortestRetry;
}

// Both log only once the change is in force, so that an operator can wait for the line.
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

void Reloader::reload_peers() {
  const std::string& path = options_.peers_file;
  auto peers = check_can_reread(path, "--peers").and_then([&] {
    return read_peers(options_, peers_, peers_owners_);
  });
  if (!peers) return log_bad_file(peers.error());
  // More likely a file that is being rewritten than a cluster of nobody.
  const auto listed = [](const auto& all) {
    return std::ranges::count(all, false, &status::Member::is_seed);
  };
  if (listed(*peers) == 0 && listed(peers_) > 0) {
    return log_bad_file(bad_file("--peers", path, "it names no node").value());
  }
  if (const Result<> reachable = check_reachable(self_, *peers); !reachable) {
    return log_bad_file(reachable.error());
  }
  peers_ = std::move(*peers);
  recognise_self(self_, peers_);
  peers_thread_.hand_back([this, read = peers_] {
    host_.on_peers(read);
    log::info("peers_reloaded", "the list is in use", {{"peers", std::to_string(read.size())}});
    backoff_ = kShortestRetry;
    plan_look_up(read);
  });
}

void Reloader::plan_look_up(std::span<const status::Member> peers) {
  const auto is_wanted = std::bind_front(needs_look_up, std::cref(missing_));
  look_up_at_ = std::ranges::any_of(peers, is_wanted) ? os::now() + backoff_ : kNever;
  backoff_ = std::min(2 * backoff_, kLongestRetry);
}

void Reloader::look_up_again(const std::set<Address>& missing) {
  std::size_t found = 0;
  for (status::Member& peer : peers_) {
    if (!needs_look_up(missing, peer)) continue;
    const Result<std::vector<Address>> all = os::resolve_all(peer.name);
    if (!all || std::ranges::count(*all, peer.address) > 0) continue;
    const status::Member known{peer.name, all->front(), peer.is_seed};
    if (const Result<> reachable = check_reachable(self_, {&known, 1}); !reachable) {
      log::warn("peer_unknown", "it is left out", {{"error", reachable.error().message}});
      continue;
    }
    peer = known;
    ++found;
  }
  const std::size_t before = peers_.size();
  for (const std::string& seed : names_of_seeds(peers_)) add_other_addresses(peers_, seed);
  found += peers_.size() - std::min(before, peers_.size());
  recognise_self(self_, peers_);
  peers_thread_.hand_back([this, found, peers = peers_] {
    is_looking_up_ = false;
    plan_look_up(peers);
    if (found == 0) return;
    host_.on_peers(peers);
    log::info("peers_found", "they are now in use", {{"peers", std::to_string(found)}});
  });
}

}  // namespace plasmid
