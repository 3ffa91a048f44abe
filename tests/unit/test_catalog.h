// A catalog for tests with several Cores, with no frames and a disk that takes no time.
#pragma once

#include <map>

#include "catalog/machine.h"
#include "catalog/members_part.h"
#include "catalog/streams.h"
#include "unit/support.h"
#include "wire/member_messages.h"

namespace plasmid {

class TestCatalog {
 public:
  static Address address() { return node(-1); }

  explicit TestCatalog(Time now) {
    catalog::Machine::first_batch(1).apply_to(disk);
    start(now);
  }

  // The caller resets the connections of an earlier life.
  void start(Time now) {
    inboxes_.clear();
    machine_ = std::make_unique<catalog::Machine>(
        catalog::Options{kTimeout, retire_after, ++starts_ + 1}, now);
    EXPECT_TRUE(machine_->load(disk));
  }
  void kill() { machine_.reset(); }
  bool is_alive() const { return machine_ != nullptr; }
  catalog::Machine& machine() { return *machine_; }

  // What the catalog says collects in `inbox`, until close().
  catalog::SessionId open(Buffer& inbox) {
    return inboxes_.emplace(machine_->open(), &inbox).first->first;
  }
  void close(catalog::SessionId id) {
    if (inboxes_.erase(id) > 0 && machine_) machine_->on_closed(id);
  }
  void hear(catalog::SessionId id, Bytes messages, Time now) {
    machine_->set_time(now);
    while (const auto message = wire::take_message(messages))
      EXPECT_TRUE(machine_->on_message(id, *message));
  }

  // As if that node had joined, and then vanished.
  void admit(const Address& name, std::uint64_t incarnation, Time now) {
    Buffer unread;
    const catalog::SessionId id = open(unread);
    Buffer said = encoded(wire::CatalogHello{0, {}, incarnation, name});
    wire::Join join{kTimeout.count(), machine_->members().version(), 0, {}, {}};
    name.to_string().copy(join.name.data(), wire::kLongestName);
    catalog::append_data(said, 1, encoded(join));
    hear(id, said, now);
    close(id);
  }

  // Commits a round, and delivers it. True if anything was said.
  bool run(Time now) {
    if (!machine_ || is_paused) return false;
    machine_->set_time(now);
    const catalog::Machine::Round round = machine_->take_round();
    round.batch.apply_to(disk);
    for (const auto& [id, said] : round.said) extend(*inboxes_.at(id), said);
    return !round.said.empty();
  }

  catalog::Rows disk;
  bool is_paused = false;
  Duration retire_after = std::chrono::minutes(5);  // For the next start.

 private:
  std::uint64_t starts_ = 0;
  std::unique_ptr<catalog::Machine> machine_;
  std::map<catalog::SessionId, Buffer*> inboxes_;
};

}  // namespace plasmid
