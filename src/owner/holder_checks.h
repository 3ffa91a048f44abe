// Answers CheckHolders, once every node that this owner relies on has answered a new probe or is
// taken for dead. See PromotionGate.
#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "owner/holders.h"

namespace plasmid {

class HolderChecks {
 public:
  HolderChecks(Holders& holders, Buffer& outbox) : holders_(holders), outbox_(outbox) {}

  // It replaces that node's earlier question, unless it only repeats it.
  void add(const wire::CheckHolders& request) {
    const auto [entry, is_new] = checks_.try_emplace(holders_.index_of(request.route.node));
    Check& check = entry->second;
    if (!is_new && check.round == request.round) return;
    check = {request.round, {}};
    for (const HolderIndex holder : holders_.relied_on()) {
      check.awaited.emplace_back(holder, holders_.next_turn(holder));
    }
  }

  // Probes go out at once, but no answer before the promotions that the news so far calls for.
  void flush(bool has_begun_promotions) {
    // They may have gone to a silent holder. The next tick sends those to another, maybe the asker.
    if (holders_.needs_tick()) return;
    for (auto next = checks_.begin(); next != checks_.end();) {
      auto& [asker, check] = *next;
      std::erase_if(check.awaited, [this](const auto& probe) {
        return holders_.await(probe.first, probe.second);
      });
      if (check.awaited.empty() && has_begun_promotions) {
        wire::append(outbox_, wire::HoldersChecked{holders_.route_to(asker), check.round});
        next = checks_.erase(next);
      } else {
        ++next;
      }
    }
  }

  bool idle() const { return checks_.empty(); }

 private:
  struct Check {
    std::uint64_t round = 0;
    std::vector<std::pair<HolderIndex, Holders::Turn>> awaited;
  };

  Holders& holders_;
  Buffer& outbox_;
  std::map<HolderIndex, Check> checks_;  // By the node that asks.
};

}  // namespace plasmid
