// Holds datasets to promises 10b, 10c and 10d. It sees what workers and their nodes say to each
// other, and which images come and go. It knows nothing of how nodes agree on who keeps what.
#pragma once

#include <deque>
#include <map>

#include "sim/checks/primaries.h"
#include "sim/truth/dataset_record.h"
#include "wire/dataset_messages.h"

namespace plasmid::sim {

// Whether a request about a job's objects is a step of a dataset's put.
bool is_about_images(const wire::Message& request);

class DatasetChecks {
 public:
  DatasetChecks(Run& run, const Outages& outages, const Primaries& primaries)
      : run_(run), outages_(outages), primaries_(primaries), died_(run.scenario.nodes) {}

  // With no copies, it stands for a path.
  DatasetRecord& add(std::uint64_t size, std::uint8_t copies);
  std::deque<DatasetRecord>& records() { return records_; }

  // As the node reads or writes them.
  void on_request(NodeId node, OwnerId worker, const wire::Message& message);
  void on_reply(OwnerId worker, const wire::Message& message);
  void on_worker_ended(OwnerId worker);
  void on_node_died(NodeId node);
  // Null if the image is no dataset's.
  DatasetRecord* on_installed(NodeId node, Bytes image);
  void on_removed(NodeId node, DatasetRecord& dataset);
  void take_spilled(NodeId node, const Store& store);
  void on_failed_read(NodeId node);

  void judge_drained(NodeId node, Time began);
  // REQUIRES: all nodes have been up and in touch for three timeouts, and nothing is open.
  void judge_the_ended();
  // A call that a running node should still answer, or empty.
  std::string unanswered() const;

 private:
  struct Call {
    enum class Kind : std::uint8_t { kPut, kOpenName, kOpenPath, kFree };

    Kind kind;
    DatasetRecord& dataset;
    NodeId node;
    OwnerId worker;
    Time start;
    bool is_loading = false;  // Or has loaded.
    bool is_sealed = false;
    bool is_answered = false;
  };

  static std::string name_of(const Call& call);
  DatasetRecord& at(const wire::DatasetKey& key);
  void end(DatasetRecord& dataset, NodeId node);
  void judge_load(const Call& call);
  void judge_success(const Call& call);
  void judge_failure(const Call& call, ErrorCode code);
  void judge_time(const Call& call);
  bool is_within_reach(const Call& call, NodeId node) const;
  std::uint64_t count_sound_nodes(const Call& call) const;

  Run& run_;
  const Outages& outages_;
  const Primaries& primaries_;
  std::deque<DatasetRecord> records_;
  std::map<std::pair<OwnerId, wire::Tag>, Call> calls_;  // Until they are cancelled.
  std::vector<Time> died_;                               // When each node last did.
};

}  // namespace plasmid::sim
