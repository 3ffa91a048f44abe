// What one node pushes to another becomes visible there in the order of asking (5a).
#pragma once

#include <map>
#include <utility>

#include "sim/checks/call.h"

namespace plasmid::sim {

class PushOrderCheck {
 public:
  explicit PushOrderCheck(Run& run) : run_(run) {}

  void on_asked(const Call& call);
  void on_stored(const Call& call, const Call::Item& item);

 private:
  struct Latest {
    std::uint64_t call = 0;
    Time shown;
    ObjectId object;
  };

  Run& run_;
  std::map<std::pair<ObjectId, NodeId>, int> pushes_;   // By object and destination.
  std::map<std::pair<NodeId, NodeId>, Latest> latest_;  // By sender and destination.
};

}  // namespace plasmid::sim
