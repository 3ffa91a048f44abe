// Answers all who ask how the node or the cluster is doing: HTTP clients, workers, and other nodes'
// surveys. Only the snapshot is taken in the node's own time; surveys have a thread, which starts
// with the first of them.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>
#include <vector>

#include "node/status/http_server.h"
#include "node/status/overview.h"
#include "node/status/report.h"
#include "node/threads/job_thread.h"
#include "os/process.h"

namespace plasmid::status {

// A value that takes work to make, and that any number of threads may ask for at any rate. They
// share the last value while it is recent. Otherwise they all wait for one new value. So asking
// more often cannot make the node work harder.
template <class T>
class Latest {
 public:
  using Pointer = std::shared_ptr<const T>;
  // Called at once, or by put(). It is given null if `most_waiting` are waiting already.
  using Reader = std::function<void(Pointer)>;

  // `order` must lead to a put().
  Latest(Duration good_for, std::function<void()> order)
      : good_for_(good_for), order_(std::move(order)) {}

  void get(std::size_t most_waiting, Reader reader) {
    std::unique_lock lock(mutex_);
    if (os::now() >= good_until_ && waiting_.size() < most_waiting) {
      waiting_.push_back(std::move(reader));
      if (waiting_.size() == 1) order_();
      return;
    }
    Pointer value = waiting_.empty() ? value_ : nullptr;
    lock.unlock();
    reader(std::move(value));
  }

  void put(const Pointer& value) {
    std::unique_lock lock(mutex_);
    value_ = value;
    good_until_ = os::now() + good_for_;
    const std::vector<Reader> readers = std::exchange(waiting_, {});
    lock.unlock();
    for (const Reader& reader : readers) reader(value);
  }

 private:
  const Duration good_for_;
  const std::function<void()> order_;
  std::mutex mutex_;
  Pointer value_;
  Time good_until_ = Time::min();
  std::vector<Reader> waiting_;
};

class Service {
 public:
  // `http` is a listening socket, or empty. `core` is not used before the first event.
  Service(Member self, std::string rack, wire::Keyring keyring, os::Fd http, os::Poller& poller,
          const Core& core);
  ~Service() { stop_.request_stop(); }

  // For a connection that has shaken hands as wire::kVisitor.
  void on_visitor(int socket, Connection& connection);

  void set_keys(std::vector<wire::Key> keys);
  void set_cluster(std::uint64_t cluster);
  void set_members(std::vector<Member> members);
  void set_ready() { is_ready_ = true; }
  // Whether clients that are no workers may ask for an overview.
  bool serves_http() const { return http_ != nullptr; }

  // Calls `reply`, as an event of the node, with whether a node answers there, if only to refuse.
  Result<> probe(const Address& node, std::function<void(bool answers)> reply);

  // The overview of one node, or of the cluster for no name. `reply` is called as an event of the
  // node, or at once.
  void ask(std::string_view node, std::function<void(Result<std::string_view>)> reply);

  // Rises with each report or survey, all of which leave free heap behind.
  std::uint64_t work_done() const { return work_done_; }

 private:
  struct Reports {
    std::string json;
    std::string metrics;
    bool is_draining;
  };

  Identity identity() const { return {self_.name, rack_, keyring_.keys.front(), started_}; }
  bool can_show(std::string_view node) const;
  void make_reports();
  void order_overview();
  void make_overview();
  void route(std::string_view path, const HttpServer::Respond& respond);
  void route_to_overview(std::string_view node, const HttpServer::Respond& respond);

  const Member self_;
  const std::string rack_;
  const Time started_ = os::now();
  mutable std::mutex mutex_;  // For the next two, which only the node's own events change.
  wire::Keyring keyring_;
  std::vector<Member> members_;  // This node is among them.
  const Core& core_;
  std::uint64_t work_done_ = 0;
  std::atomic<bool> is_ready_ = false;
  std::stop_source stop_;
  Latest<Reports> reports_;
  Latest<Overview> overview_;
  // The last that a visitor was sent. Any number of nodes may be surveying at once.
  std::string for_visitors_;
  Time for_visitors_until_ = Time::min();
  Latest<Overview>::Pointer previous_;  // The survey thread's own.
  JobThread surveyor_;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace plasmid::status
