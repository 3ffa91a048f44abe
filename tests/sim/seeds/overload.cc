// Every node needs every other at once, on cores that cannot keep up. Load is no cause for an
// error (2b), nor is a pause of under half a timeout.
#include "sim/seeds/script.h"

namespace plasmid::sim {
namespace {

class Overload : Script {
 public:
  using Script::Script;

  void play() {
    const auto parts = std::make_shared<Objects>();
    for (NodeId node = 0; node < machines_.size(); ++node) {
      worker_on(node).save({{1000, node}}, [parts](Object& part) { parts->push_back(&part); });
    }
    run_.advance_until([&] { return parts->size() == machines_.size(); }, 10 * timeout_);
    for (NodeId node = 0; node < machines_.size(); ++node) worker_on(node).get(*parts, false);
    run_.advance(dice_.up_to(timeout_ / 2));
    const std::uint64_t harm = dice_.below(3);
    const Duration pause = dice_.up_to(timeout_ * 2 / 5);
    for (NodeId node = 0; harm == 0 && node < machines_.size(); ++node) faults_.pause(node, pause);
    if (harm == 1) fail(static_cast<NodeId>(dice_.below(machines_.size())), kForGood);
    await_answers();
  }
};

}  // namespace

void overload(const Stage& stage) { Overload(stage).play(); }

}  // namespace plasmid::sim
