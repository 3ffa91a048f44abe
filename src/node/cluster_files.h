// What tells a node of its cluster: --secret-file, which it reads again at each SIGHUP, and --join,
// whose names it looks up again while it has no catalog.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "node/node.h"
#include "node/status/survey.h"
#include "node/threads/job_thread.h"
#include "wire/handshake.h"

namespace plasmid {

// Those whom a file and all on the way to it may belong to. If it is empty, anyone.
using Users = std::set<uid_t>;

// A key for each secret in the file, in order. There is at least one.
Result<std::vector<wire::Key>> read_secrets(const std::string& path, const Users& owners = {});

// The names in --join, which may have commas or spaces between them.
Result<std::vector<status::Member>> parse_seeds(const NodeOptions& options);
// The same, once for each of their addresses. Blocks while it looks the hosts up. One that is not
// found has no address.
Result<std::vector<status::Member>> read_seeds(const NodeOptions& options);

// Fails if `self` is on loopback, where some of `seeds` could not reach it.
Result<> check_reachable(const status::Member& self, std::span<const status::Member> seeds);

// Debian resolves a machine's own host name to 127.0.1.1, so such a name stands for `self` too.
std::vector<Address> addresses_of(std::span<const status::Member> seeds, const Address& self);

// The secrets and the look-ups each have a thread of their own, since a file system or DNS may
// hang.
class Reloader final : private os::Poller::Handler {
 public:
  // Called as events of the node, and only for a file that is good.
  class Host {
   public:
    virtual void on_secrets(std::vector<wire::Key> keys) = 0;
    virtual void on_seeds(std::span<const status::Member> /*seeds*/) {}

   protected:
    ~Host() = default;
  };

  // `hangups` is from os::watch_hangups(). `seeds` are those that the node has started with.
  Reloader(const NodeOptions& options, std::vector<status::Member> seeds, os::Poller& poller,
           os::Fd hangups, Host& host);

  void set_catalog_away(bool is_away);
  void on_time(Time now);
  Time deadline() const { return std::min(reload_at_, look_up_at_); }

  // Whether destroying this object would have to wait.
  bool is_busy() { return secrets_thread_.is_busy() || seeds_thread_.is_busy(); }

 private:
  void on_ready(bool readable, bool writable) override;
  void reload();
  void reload_secrets();
  void look_up_again();

  const NodeOptions& options_;
  const Users secrets_owners_;
  std::vector<status::Member> seeds_;  // Only seeds_thread_ uses it.
  Host& host_;
  Time reload_at_ = kNever;  // Of a reload that could not get its thread.
  Time look_up_at_ = kNever;
  Time away_since_ = kNever;
  const bool has_host_names_;
  bool is_looking_up_ = false;
  Duration backoff_;
  os::PolledFd hangups_;
  JobThread secrets_thread_;
  JobThread seeds_thread_;
};

}  // namespace plasmid
