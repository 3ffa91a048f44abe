// Answers all who ask how the node or the cluster is doing: HTTP clients, workers, and other nodes'
// surveys. Only the snapshot is taken in the node's own time; surveys have a thread, which starts
// with the first of them.
#pragma once

#include <memory>
#include <mutex>
#include <stop_token>
#include <vector>

#include "node/job_thread.h"
#include "node/status/http_server.h"
#include "node/status/latest.h"
#include "node/status/overview.h"
#include "node/status/report.h"

namespace plasmid::status {

class Service {
 public:
  // `http` is a listening socket, or empty. `core` is not used before the first event.
  Service(Member self, std::string rack, wire::Keyring keyring, std::vector<Member> peers,
          os::Fd http, os::Poller& poller, const Core& core);
  ~Service() { stop_.request_stop(); }

  // For a connection that has shaken hands as wire::kVisitor.
  void on_visitor(int socket, Connection& connection);

  void set_keys(std::vector<wire::Key> keys);
  void set_peers(std::vector<Member> peers);

  // The overview of one node, or of the cluster for no name. `reply` is called as an event of the
  // node, or at once.
  void ask(std::string_view node, std::function<void(Result<std::string_view>)> reply);

 private:
  struct Reports {
    std::string json;
    std::string metrics;
    bool is_draining;
  };

  Identity identity() const { return {self_.name, rack_, keyring_.keys.front(), started_}; }
  bool can_show(std::string_view node) const;
  void make_reports();
  void make_overview();
  void route(std::string_view path, const HttpServer::Respond& respond);
  void route_to_overview(std::string_view node, const HttpServer::Respond& respond);

  const Member self_;
  const std::string rack_;
  const Time started_ = os::now();
  mutable std::mutex mutex_;  // For the next two, which only the node's own events change.
  wire::Keyring keyring_;
  std::vector<Member> members_;  // The peers, and this node.
  const Core& core_;
  std::stop_source stop_;
  Latest<Reports> reports_;
  Latest<Overview> overview_;
  Latest<Overview>::Pointer previous_;  // The survey thread's own.
  JobThread surveyor_;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace plasmid::status
