#include "requests/put/open_puts.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace plasmid {

void OpenPuts::reserve(wire::Tag request, const ObjectId& first, std::uint64_t count) {
  if (count == 0) return;
  Set<std::uint64_t>& numbers = numbers_[first.owner];
  for (std::uint64_t i = 0; i < count; ++i) numbers.insert(first.number + i);
  founder_.on_reserved(first, count);
  reserved_[request] = {first, count};
  if (reserved_.size() <= 2 * reserved_after_sweep_) return;
  std::erase_if(reserved_, [this](const auto& entry) { return !has(entry.second.first); });
  reserved_after_sweep_ = reserved_.size();
}

void OpenPuts::cancel(wire::Tag request) {
  const auto found = reserved_.extract(request);
  if (!found) return;
  const auto [first, count] = found.mapped();
  std::vector<std::uint64_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), first.number);
  abandon(first.owner, numbers);
}

bool OpenPuts::has_all(std::span<const Ref> refs) const {
  return std::ranges::all_of(refs,
                             [this](const Ref& ref) { return !ref.is_of_job() || has(ref.id); });
}

// With more copies, it is the commit that saves it.
void OpenPuts::on_stored(const ObjectId& id) {
  if (copies_of(id.owner) <= 1 && end(id)) founder_.on_saved(id);
}

bool OpenPuts::end(const ObjectId& id) {
  const auto share = numbers_.find(id.owner);
  if (share == numbers_.end() || share->second.erase(id.number) == 0) return false;
  if (share->second.empty()) numbers_.erase(share);
  founder_.on_settled(id);
  return true;
}

void OpenPuts::abandon(OwnerId share, std::span<const std::uint64_t> numbers) {
  std::vector<std::uint64_t> unsaved;
  for (const std::uint64_t number : numbers) {
    if (end({share, number})) unsaved.push_back(number);
  }
  std::ranges::sort(unsaved);
  unlisted_.show(share, unsaved);
  unlisted_.take_back(share, numbers);
  if (!unsaved.empty()) founder_.on_failed(share, unsaved);
}

void OpenPuts::abandon_all() {
  while (!numbers_.empty()) {
    const auto& [share, open] = *numbers_.begin();
    abandon(share, std::vector(open.begin(), open.end()));
  }
}

}  // namespace plasmid
