// The two files that describe a node's cluster, --secret-file and --peers. A node reads them at its
// start, and again at each SIGHUP.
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

// The names in --peers, and then those in --join. They may have commas or spaces between them.
// Blocks while it looks the hosts up. One that is not found keeps its address from `earlier`, if it
// has one there, so that an outage of DNS does not shrink the cluster.
Result<std::vector<status::Member>> read_peers(const NodeOptions& options,
                                               std::span<const status::Member> earlier = {},
                                               const Users& owners = {});

// Fails if `self` is on loopback, where some of `peers` could not reach it.
Result<> check_reachable(const status::Member& self, std::span<const status::Member> peers);

// Debian resolves a machine's own host name to 127.0.1.1. This gives such a line `self`'s address.
void recognise_self(const status::Member& self, std::vector<status::Member>& peers);

std::vector<Address> addresses_of(std::span<const status::Member> peers, bool are_seeds = false);
// Of those in --peers.
bool has_unknown(std::span<const status::Member> peers);

// Reads the files at each SIGHUP, first the secrets and then the peers. Each has a thread of its
// own, since a file system or DNS may hang. So neither a mistake in --peers, nor look-ups that an
// earlier SIGHUP is still waiting for, keep a secret from being withdrawn.
//
// Hosts that were not found are looked up again until they are, with no SIGHUP. So are those at
// whose address no member is up, since a machine may come back with another.
class Reloader final : private os::Poller::Handler {
 public:
  // Called as events of the node, and only for a file that is good.
  class Host {
   public:
    virtual void on_secrets(std::vector<wire::Key> keys) = 0;
    virtual void on_peers(std::vector<status::Member> peers) = 0;

   protected:
    ~Host() = default;
  };

  // `hangups` is from os::watch_hangups(). `peers` are those that the node has started with.
  Reloader(const NodeOptions& options, status::Member self, std::vector<status::Member> peers,
           os::Poller& poller, os::Fd hangups, Host& host);

  // The addresses of the hosts at which no member is up.
  void set_missing(std::set<Address> missing);
  void on_time(Time now);
  Time deadline() const { return std::min(reload_at_, look_up_at_); }

  // Whether destroying this object would have to wait.
  bool is_busy() { return secrets_thread_.is_busy() || peers_thread_.is_busy(); }

 private:
  void on_ready(bool readable, bool writable) override;
  void reload();
  void submit_reload(JobThread& thread, JobThread::Job job);
  void reload_secrets();
  void reload_peers();
  void plan_look_up(std::span<const status::Member> peers);
  void look_up_again(const std::set<Address>& missing);

  const NodeOptions& options_;
  const status::Member self_;
  const Users secrets_owners_;
  const Users peers_owners_;
  std::vector<status::Member> peers_;  // Only peers_thread_ uses it.
  Host& host_;
  Time reload_at_ = kNever;  // Of a reload that could not get its thread.
  Time look_up_at_ = kNever;
  std::set<Address> missing_;
  bool is_looking_up_ = false;
  Duration backoff_;
  os::PolledFd hangups_;
  JobThread secrets_thread_;
  JobThread peers_thread_;
};

}  // namespace plasmid
