// Answers a node that wants to let go of its copies: are these objects saved on other nodes?
//
// The records alone cannot say, since the holder of a single copy is never probed, and damage shows
// only when somebody reads. So the answer rests on what the other holders say after the question
// has come. Whatever turns out to be missing is left to Repairs.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <vector>

#include "owner/holders.h"
#include "owner/record.h"
#include "owner/repairs.h"

namespace plasmid {

class Inspections {
 public:
  Inspections(const wire::Route& self, Records& records, Holders& holders, Repairs& repairs,
              Buffer& outbox, bool may_decline)
      : self_(self),
        records_(records),
        holders_(holders),
        repairs_(repairs),
        outbox_(outbox),
        may_decline_(may_decline) {}

  // A node has one question open, so this replaces its last.
  void add(const wire::In<wire::AskSaved>& request);
  bool is_asking(HolderIndex node) const;

  static bool has_ordered(const wire::Placed& placed) { return placed.tag >= kFirstTag; }
  // False if it is malformed.
  bool on_placed(const wire::In<wire::Placed>& placed);

  // REQUIRES: the holders' news has reached the records.
  void flush();
  bool idle() const { return calls_.empty(); }

 private:
  // Clear of the tags of the worker's own calls, and of Repairs.
  static constexpr wire::Tag kFirstTag = wire::Tag{3} << 62U;
  // Bounds the memory of the placements, however many nodes drain at once.
  static constexpr std::size_t kMostInspecting = 4;

  using Numbers = std::vector<std::uint64_t>;

  struct Placement {
    HolderIndex to;
    Numbers numbers;
  };

  struct Call {
    wire::Saved answer;
    HolderIndex asker;
    bool inspects;
    Numbers numbers;
    bool has_begun = false;
    std::map<wire::Tag, Placement> placements{};  // Unanswered.
    std::map<HolderIndex, Holders::Turn> probes{};
  };

  void discount(const Call& call, std::uint64_t number, bool is_draining);
  void begin(Call& call);
  bool has_heard_all(Call& call);
  bool is_saved(const Call& call, const Record& record) const;
  void settle(std::uint64_t number, HolderIndex holder, const Failure& failure);

  wire::Route self_;
  Records& records_;
  Holders& holders_;
  Repairs& repairs_;
  Buffer& outbox_;
  bool may_decline_;  // The owner's heap is limited, so it does not record every copy.
  std::list<Call> calls_;
  wire::Tag next_tag_ = kFirstTag;
};

}  // namespace plasmid
