// The Replicate requests that are waiting for their objects to have all their copies. Repairs makes
// the copies, and this class answers each request once all its objects are saved or given up on.
#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "ownership/directory/holders.h"
#include "ownership/directory/record.h"
#include "ownership/directory/repairs.h"

namespace plasmid {

class Replications {
 public:
  Replications(Records& records, Holders& holders, const Repairs& repairs, Buffer& outbox)
      : records_(records), holders_(holders), repairs_(repairs), outbox_(outbox) {}

  // `age` is that of the put or scatter, in beats.
  void add(const wire::In<wire::Replicate>& request, Ticks age);
  // Some bytes of that object have reached a node that is to keep it.
  void on_advancing(std::uint64_t number);
  void beat();
  // Answers those whose objects are each saved or given up on.
  void flush();
  bool idle() const { return calls_.empty(); }

 private:
  struct Waiting {
    bool is_met_by(const Record& record) const {
      return record.is_saved() || (enough > 0 && std::cmp_greater_equal(record.kept(), enough));
    }

    wire::Replicated answer;
    std::vector<std::uint64_t> numbers;
    std::uint64_t enough;
    Ticks age;                         // Of the put or scatter when this request came, in beats.
    Holders::Serial first_probe;       // Since then.
    std::vector<Failure> outcomes{};   // Of the first of `numbers`.
    std::optional<Failure> no_room{};  // Set once an object has waited for room in vain.
    Ticks beats = 0;
    // For how many beats its failure has been put off for nodes that refuse dials.
    Ticks beats_excused = 0;
    bool is_excused = false;                   // At the last flush.
    std::optional<std::size_t> excused_for{};  // Which of `numbers`. To save that one is progress.
    // Live nodes were full, or could not fetch. Asking them once more is no progress.
    bool was_too_full = false;
    bool was_parted = false;
    bool awaits_nobody = false;  // The nodes that were down have not come back for it.
  };

  bool is_hopeful(const Waiting& call) const;
  bool excuse(Waiting& call, const Failure& failure) const;
  bool collect_outcomes(Waiting& call) const;
  void forget_stale_successes(Waiting& call) const;
  std::optional<Failure> outcome_of(std::uint64_t number, Waiting& call) const;

  Records& records_;
  Holders& holders_;
  const Repairs& repairs_;
  Buffer& outbox_;
  std::list<Waiting> calls_;
};

}  // namespace plasmid
