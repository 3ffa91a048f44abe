#include "owner/inspections.h"

#include <algorithm>
#include <utility>

#include "wire/worker_messages.h"

namespace plasmid {

void Inspections::add(const wire::In<wire::AskSaved>& request) {
  const HolderIndex asker = holders_.index_of(request.route.node);
  calls_.remove_if([&](const Call& call) {
    if (call.asker != asker) return false;
    for (const auto& [tag, placement] : call.placements) wire::append(outbox_, wire::Cancel{tag});
    return true;
  });
  calls_.push_back({{request.route, request.tag},
                    asker,
                    request.inspects != 0,
                    {request.items.begin(), request.items.end()}});
  if (request.is_draining != 0) holders_.shun(asker);
  for (const std::uint64_t number : request.items) {
    discount(calls_.back(), number, request.is_draining != 0);
  }
}

// Takes the role of primary from the holders that cannot count in the answer, so that Repairs
// replaces them. The asker's copy is recorded, since it may be the only source. If that would take
// heap that is limited, it is left to the asker's report, which the owner can decline.
void Inspections::discount(const Call& call, std::uint64_t number, bool is_draining) {
  Record* record = records_.find(number);
  if (record == nullptr) return;
  const bool grows = record->locations.growth() > 0 && record->find(call.asker) == nullptr;
  if (!grows || !may_decline_) record->find_or_add(call.asker).note_copy();
  for (Location& location : record->locations) {
    const HolderIndex holder = location.holder();
    if (holder == call.asker) location.set_demoted(false);
    const bool counts =
        holder != call.asker && !holders_.is_down(holder) && holders_.may_count_on(location);
    if (location.role() == Role::kKept && !counts) location.set(Role::kSpare);
  }
  if (is_draining) repairs_.on_leaving(number, call.asker);
  repairs_.look_at(number, *record);
}

bool Inspections::is_asking(HolderIndex node) const {
  return std::ranges::count(calls_, node, &Call::asker) > 0;
}

void Inspections::flush() {
  std::size_t inspecting = 0;
  calls_.remove_if([&](Call& call) {
    if (!call.has_begun && call.inspects && inspecting >= kMostInspecting) return false;
    if (!std::exchange(call.has_begun, true)) begin(call);
    if (!has_heard_all(call)) {
      inspecting += call.inspects ? 1 : 0;
      return false;
    }
    std::erase_if(call.numbers, [&](std::uint64_t number) {
      const Record* record = records_.find(number);
      return record == nullptr || is_saved(call, *record);
    });
    wire::append(outbox_, call.answer, call.numbers);
    return true;
  });
}

// A promotion has the holder hash its copy, and say that it is a primary and is not draining.
void Inspections::begin(Call& call) {
  std::map<HolderIndex, std::vector<Ref>> by_holder;
  for (const std::uint64_t number : call.numbers) {
    const Record* record = records_.find(number);
    for (std::size_t i = 0; record != nullptr && i < record->locations.size(); ++i) {
      const HolderIndex holder = record->locations[i].holder();
      if (record->locations[i].role() != Role::kKept) continue;
      if (!call.probes.contains(holder)) call.probes.emplace(holder, holders_.next_turn(holder));
      if (!call.inspects) continue;
      by_holder[holder].push_back({{self_.owner, number},
                                   record->size,
                                   record->checksum,
                                   self_.node,
                                   holders_.address(holder)});
    }
  }
  for (const auto& [holder, refs] : by_holder) {
    Placement& placement = call.placements[next_tag_] = {holder, {}};
    for (const Ref& ref : refs) placement.numbers.push_back(ref.id.number);
    wire::append(outbox_, wire::Place{next_tag_++, wire::Keep::kPromoted, holders_.address(holder)},
                 refs);
  }
}

bool Inspections::has_heard_all(Call& call) {
  std::erase_if(call.placements, [this](const auto& entry) {
    const bool is_wanted = std::ranges::any_of(entry.second.numbers, [this](std::uint64_t number) {
      return records_.find(number) != nullptr;
    });
    if (is_wanted && !holders_.is_down(entry.second.to)) return false;
    wire::append(outbox_, wire::Cancel{entry.first});
    for (const std::uint64_t number : entry.second.numbers) {
      settle(number, entry.second.to, {ErrorCode::kNodeUnreachable});
    }
    return true;
  });
  bool has_all = call.placements.empty();
  for (const auto& [holder, turn] : call.probes) has_all = holders_.await(holder, turn) && has_all;
  return has_all;
}

bool Inspections::is_saved(const Call& call, const Record& record) const {
  return std::ranges::count_if(record.locations, [&](const Location& location) {
           const HolderIndex holder = location.holder();
           return location.role() == Role::kKept && holder != call.asker &&
                  call.probes.contains(holder) && !holders_.is_down(holder);
         }) >= record.copies;
}

bool Inspections::on_placed(const wire::In<wire::Placed>& placed) {
  for (Call& call : calls_) {
    const auto found = call.placements.extract(placed.tag);
    if (found.empty()) continue;
    const auto& [holder, numbers] = found.mapped();
    if (placed.items.size() != numbers.size()) return false;
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      settle(numbers[i], holder, placed.items[i].failure);
    }
  }
  return true;
}

// A holder that fails must confirm to Repairs before it counts again. One that was demoted while
// it hashed has just become a primary again, and is to be demoted once more.
void Inspections::settle(std::uint64_t number, HolderIndex holder, const Failure& failure) {
  Record* record = records_.find(number);
  Location* location = record == nullptr ? nullptr : record->find(holder);
  if (location == nullptr || location->role() != (failure ? Role::kKept : Role::kCached)) return;
  location->set(Role::kSpare);
  repairs_.look_at(number, *record);
}

}  // namespace plasmid
