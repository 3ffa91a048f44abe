// Polls the members on behalf of other nodes' censuses. All who ask about one dataset at about the
// same time share one round of polls, its *inquest*.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "datasets/core/site.h"

namespace plasmid::datasets {

inline std::uint64_t digest_of(std::span<const Address> nodes) {
  return checksum_of(std::as_bytes(nodes));
}

class Inquests {
 public:
  explicit Inquests(Site& site) : site_(site) {}

  void on_ask(const Address& from, const wire::AskForLeads& question);
  void on_status(const Address& from, const Status& status);
  void on_beat();
  bool idle() const { return inquests_.empty(); }

 private:
  // One that has ended is kept until the next beat.
  struct Inquest {
    Beats began = 0;
    std::size_t repeats = 0;
    std::uint64_t members = 0;  // Their digest.
    std::set<Address> awaited{};
    std::vector<Address> holders{};
    bool has_more_holders = false;
    std::map<Address, wire::DatasetLeads> askers{};  // Empty once it has ended.
  };

  void answer(Inquest& inquest) const;

  Site& site_;
  std::map<Key, Inquest> inquests_;
};

}  // namespace plasmid::datasets
