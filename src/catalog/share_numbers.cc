#include "catalog/share_numbers.h"

#include <algorithm>

#include "wire/share_messages.h"

namespace plasmid::catalog {

void ShareNumbers::save(const NumberSet::Run& run) {
  const Runs added = known_.add(run);
  for (const NumberSet::Run& part : added) live_ += part.count();
  if (!added.empty()) unwritten_saved_.push_back(run);
}

ShareNumbers::Runs ShareNumbers::free(const NumberSet::Run& run) {
  for (const NumberSet::Run& part : known_.add(run)) live_ += part.count();
  Runs added = freed_.add(run);
  for (const NumberSet::Run& part : added) live_ -= part.count();
  if (!added.empty()) unwritten_freed_.push_back(run);
  return added;
}

void ShareNumbers::write(Host& host, OwnerId share) {
  constexpr std::size_t kAlwaysRewritten = 16;
  const Runs saved = std::exchange(unwritten_saved_, {});
  const Runs freed = std::exchange(unwritten_freed_, {});
  if (saved.empty() && freed.empty()) return;
  const std::size_t runs = known_.run_count() + freed_.run_count();
  if (runs > kAlwaysRewritten && written_runs_ + saved.size() + freed.size() < 2 * runs)
    return append(host, share, saved, freed);
  erase(host, share);
  append(host, share, known_.runs(), freed_.runs());
}

void ShareNumbers::append(Host& host, OwnerId share, const Runs& saved, const Runs& freed) {
  constexpr std::size_t kMostInRow = 2048;
  const auto part = [&](std::span<const NumberSet::Run> runs, std::size_t from) {
    runs = runs.subspan(std::min(from, runs.size()));
    return runs.first(std::min(kMostInRow, runs.size()));
  };
  for (std::size_t from = 0; from < std::max(saved.size(), freed.size()); from += kMostInRow) {
    host.put(kTable, Fields().add(share).add(rows_++),
             Fields().add_list(part(saved, from)).add_list(part(freed, from)));
  }
  written_runs_ += saved.size() + freed.size();
}

void ShareNumbers::erase(Host& host, OwnerId share) {
  while (rows_ > 0) host.erase(kTable, Fields().add(share).add(--rows_));
  written_runs_ = 0;
}

bool ShareNumbers::load(std::uint64_t row, FieldReader& value) {
  const Runs saved = value.take_list<Runs>();
  const Runs freed = value.take_list<Runs>();
  if (!std::ranges::all_of(saved, wire::is_of_objects) ||
      !std::ranges::all_of(freed, wire::is_of_objects) || row > UINT32_MAX) {
    return false;
  }
  for (const NumberSet::Run& run : saved) save(run);
  for (const NumberSet::Run& run : freed) free(run);
  unwritten_saved_ = unwritten_freed_ = Runs();
  rows_ = std::max(rows_, row + 1);
  written_runs_ += saved.size() + freed.size();
  return true;
}

}  // namespace plasmid::catalog
