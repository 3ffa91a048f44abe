// Answers CheckHolders. See PromotionGate.
//
// An answer lets the asker evict its cached copies, so it rests on no guess about how far repairs
// have got. First every node that this owner relies on answers a new probe, is taken for dead, or
// is late. Then a scan of the records finds the objects that have no primary on a node that has
// answered. An asker that caches none of those is done. Any other is told which they are, and the
// scan is repeated each tick for as long as it repeats its question.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "ownership/directory/holders.h"
#include "ownership/directory/record.h"

namespace plasmid {

class HolderChecks {
 public:
  // The `unrecorded` holders may have a copy of any object.
  HolderChecks(const Records& records, Holders& holders, const std::set<HolderIndex>& unrecorded,
               Buffer& outbox)
      : records_(records), holders_(holders), unrecorded_(unrecorded), outbox_(outbox) {}

  // It replaces that node's earlier question, unless it only repeats it.
  void add(const wire::CheckHolders& request);
  // REQUIRES: the holders' news has been applied to the records.
  void flush();
  void tick();

  bool idle() const { return checks_.empty(); }
  bool is_scanning() const { return scan_from_.has_value(); }
  bool needs_tick() const { return !idle(); }

 private:
  enum class Stage : std::uint8_t { kProbing, kScanning, kHeldBack, kResting };

  struct Check {
    std::uint64_t round = 0;
    std::vector<std::pair<HolderIndex, Holders::Turn>> awaited;
    Stage stage = Stage::kProbing;
    Ticks rescans = 0;  // Since it was last asked.
    bool is_late = false;
    bool is_owed_list = false;
    bool has_unreported = false;
  };

  bool is_ready(Check& check);
  void look_at(std::uint64_t number, const Record& record);
  void answer();
  void hold_back(HolderIndex asker);

  const Records& records_;
  Holders& holders_;
  const std::set<HolderIndex>& unrecorded_;
  Buffer& outbox_;
  std::map<HolderIndex, Check> checks_;  // By the node that asks.
  std::optional<std::uint64_t> scan_from_;
  // Of that scan.
  Set<HolderIndex> unheard_;
  std::vector<NumberSet::Run> unsaved_;
};

}  // namespace plasmid
