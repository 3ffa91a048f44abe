// One share's saved and freed numbers, and the rows that keep them.
//
// Scattered frees make the sets large, and a change must not cost their size. So each change is one
// more row, and the rows are written anew once they have twice the runs of the sets.
#pragma once

#include <vector>

#include "base/number_set.h"
#include "catalog/part.h"

namespace plasmid::catalog {

class ShareNumbers {
 public:
  using Runs = std::vector<NumberSet::Run>;

  static constexpr Table kTable = Table::kShares + 3;

  // The saved numbers and the freed ones. It has few gaps, however uneven the frees are.
  const NumberSet& known() const { return known_; }
  const NumberSet& freed() const { return freed_; }
  std::uint64_t live() const { return live_; }

  // REQUIRES of both: the run is valid, and below wire::kFirstDoubt.
  void save(const NumberSet::Run& run);
  // Returns what is new.
  Runs free(const NumberSet::Run& run);

  void write(Host& host, OwnerId share);
  void erase(Host& host, OwnerId share);
  bool load(std::uint64_t row, FieldReader& value);

 private:
  void append(Host& host, OwnerId share, const Runs& saved, const Runs& freed);

  NumberSet known_;
  NumberSet freed_;
  std::uint64_t live_ = 0;
  Runs unwritten_saved_;
  Runs unwritten_freed_;
  std::uint64_t rows_ = 0;
  std::size_t written_runs_ = 0;
};

}  // namespace plasmid::catalog
