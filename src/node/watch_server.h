// Keeps the machine's WriterWatch alive, and offers it to workers and to other nodes. It does
// nothing until a worker meets a master copy in memory.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "node/job_thread.h"
#include "node/listener.h"
#include "os/writer_watch.h"

namespace plasmid {

class WatchServer {
 public:
  // Is given the path of the home that offers the watch, or an empty one if there is none for now.
  using Answer = std::function<void(const std::string&)>;

  WatchServer(os::Poller& poller, std::optional<gid_t> group)
      : poller_(poller), group_(group), thread_(poller) {}

  // Other nodes of this machine are waited for until `until`.
  void ask(Time until, Answer answer);

  void on_time(Time now);
  Time deadline() const { return listener_ ? listener_->deadline() : kNever; }

  // For a node that has stopped.
  void close();

 private:
  using Joined = std::optional<std::pair<os::WriterWatch, os::Fd>>;

  Result<> begin_to_join(Time until);
  void on_joined(Joined joined);

  os::Poller& poller_;
  std::optional<gid_t> group_;
  std::optional<os::DatasetHome> home_;  // Is left alone while the thread joins.
  std::optional<Listener> listener_;
  std::vector<Answer> waiting_;  // For the thread to join.
  JobThread thread_;
};

}  // namespace plasmid
