#include "transfer/handovers.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace plasmid {
namespace {

// In open handovers: what all owners share, with ample heap and without, and what each may have.
constexpr std::size_t kSharedWindow = 16'384;
constexpr std::size_t kScarceWindow = 2048;
constexpr std::size_t kLeastWindow = 32;
// The copies that one round of the event loop scans or releases.
constexpr std::size_t kCopiesInStep = 65'536;
constexpr Duration kBetweenSteps = std::chrono::microseconds(100);

// A drain has a deadline that does not grow with --timeout.
Duration owners_time_to_answer(const Context& context) {
  return std::min<Duration>(context.length_of(kAskAfter), std::chrono::seconds(1));
}

}  // namespace

// Null if none of that owner's copies is visible.
Handovers::Line* Handovers::line_of(OwnerId owner) {
  const std::optional<PeerId> node = leases_.node_of(owner);
  if (!node) return nullptr;
  wake_at_ = context_.now;
  return &lines_.try_emplace(owner, detector_, owner, *node).first->second;
}

// A primary or a retained copy is hidden from workers while it is fetched anew, after its disk has
// failed. No drain waits for an owner on this node, whose objects end with the node.
bool Handovers::takes_part(const Line& line, const Copy& copy) const {
  if (!is_draining_) return copy.retained;
  if (line.watch.node() == kSelf || copy.host().id.owner == dataset_rooms_) return false;
  return copy.is_visible() || copy.primary || copy.retained;
}

void Handovers::on_witnesses(const wire::In<wire::Witnesses>& witnesses) {
  auto& [owner, nodes] = witnesses_ = {witnesses.route.owner, {}};
  for (const Address& address : witnesses.items | std::views::take(wire::kMostCopies)) {
    const PeerId node = peers_.id_of(address);
    if (node != kSelf && std::ranges::count(nodes, node) == 0) {
      nodes.push_back(node);
    }
  }
}

void Handovers::on_demote(const wire::In<wire::Demote>& demote) {
  Line* line = line_of(demote.route.owner);
  if (line == nullptr) return;
  const auto [named_by, witnesses] = std::exchange(witnesses_, {});
  const std::size_t most = window();
  for (const std::uint64_t number : demote.items) {
    const ObjectId id{line->owner, number};
    // It may have vouched since an earlier handover began, so that one's answers are void.
    if (store_.demote(id) && !is_draining_) {
      line->open.size() < most ? static_cast<void>(begin(*line, number)) : add(*line, number);
    }
    Handover* handover = find_in(line->open, number);
    const Copy* copy = store_.find(id);
    if (handover == nullptr || !handover->awaits_witnesses()) continue;
    if (demote.copies == 0 || copy == nullptr) {
      succeed(*line, number);
    } else if (named_by == line->owner && witnesses.size() >= demote.copies) {
      handover->copies = static_cast<std::uint8_t>(demote.copies);
      for (const PeerId node : witnesses | std::views::take(demote.copies)) {
        vouches_.ask(node, ref_of(*line, *copy), handover->serial);
      }
    }
  }
}

void Handovers::retain_until_saved(const ObjectId& id) {
  const Copy* copy = store_.find(id);
  Line* line = copy == nullptr || copy->primary ? nullptr : line_of(id.owner);
  if (line == nullptr) return;
  store_.retain(id);
  // It may be among those that a drain has yet to release.
  if (!is_draining_ && !std::exchange(line->confirmed, {}).empty()) line->must_scan = true;
  const Handover* handover = find_in(line->open, id.number);
  line->has_kept_copies = true;
  if (takes_part(*line, *copy) && (handover == nullptr || !handover->awaits_witnesses())) {
    add(*line, id.number);
  }
}

// Every copy on a node whose heap is full may be demoted at once, so only some are listed.
void Handovers::add(Line& line, std::uint64_t number) {
  line.open.erase(number);
  if (is_draining_ || line.waiting.size() < kCopiesInStep) return line.waiting.push_back(number);
  line.must_scan = true;
}

void Handovers::ask_again(PeerId node) {
  for (auto& [owner, line] : lines_) {
    if (line.watch.node() != node) continue;
    requeue_unanswered(line, context_.now);
    wake_at_ = context_.now;
  }
}

void Handovers::begin_drain() {
  is_draining_ = true;
  vouches_.clear();
  lines_.clear();
  scan_all();
}

void Handovers::end_drain(bool has_succeeded) {
  is_draining_ = false;
  vouches_.clear();
  if (!has_succeeded) lines_.clear();
  for (auto& [owner, line] : lines_) line.open.clear();
  scan_all();
}

void Handovers::scan_all() {
  for (const auto& holdings : store_.shares()) {
    if (Line* line = line_of(holdings.owner)) line->must_scan = true;
  }
}

std::uint64_t Handovers::unconfirmed() const {
  std::uint64_t count = 0;
  for (const auto& [owner, line] : lines_) {
    if (line.is_scanning()) ++count;
    if (!is_excused(line)) count += line.waiting.size() + line.open.size();
  }
  return count;
}

// The owner's node has been silent for a timeout and refuses connections, which a firewall may do
// too. So only cached copies whose home is that node are excused: if it lives, so do the primaries.
bool Handovers::is_excused(const Line& line) const {
  if (line.has_kept_copies || !leases_.are_homes_with(line.owner)) return false;
  if (detector_.overdue(line.watch) < Detector::kPatience) return false;
  const Cause trouble = detector_.blame(ErrorCode::kOwnerDied, line.watch.node()).cause;
  return trouble == Cause::kRefused;
}

void Handovers::flush() {
  if (deadline() > context_.now) return;
  wake_at_ = kNever;
  step_left_ = kCopiesInStep;
  take_answers();
  for (auto next = lines_.begin(); next != lines_.end();) {
    next = advance(next->second) ? std::next(next) : lines_.erase(next);
  }
  vouches_.send();
}

// False once the line is empty.
bool Handovers::advance(Line& line) {
  if (!store_.holds_any_of(line.owner)) return false;
  if (!is_draining_) release(line);
  scan(line);
  if (line.ask_again_at <= context_.now) {
    requeue_unanswered(line, context_.now - owners_time_to_answer(context_));
    line.ask_again_at = context_.now + owners_time_to_answer(context_);
  }
  open_more(line);
  const bool has_steps = line.is_scanning() || (!is_draining_ && !line.confirmed.empty());
  const bool is_busy = has_steps || !line.open.empty();
  if (has_steps && (step_left_ == 0 || line.waiting.empty())) {
    wake_at_ = std::min(wake_at_, context_.now + kBetweenSteps);
  }
  if (is_busy) wake_at_ = std::min(wake_at_, line.ask_again_at);
  return is_busy || !line.confirmed.empty();
}

void Handovers::release(Line& line) {
  for (; step_left_ > 0 && !line.confirmed.empty(); --step_left_, line.confirmed.pop_front()) {
    store_.let_go({line.owner, line.confirmed.front()});
  }
}

void Handovers::scan(Line& line) {
  if (step_left_ == 0 || (!is_draining_ && line.waiting.size() >= kCopiesInStep)) return;
  if (!line.scan_from && std::exchange(line.must_scan, false)) line.scan_from = 0;
  if (!line.scan_from) return;
  std::size_t seen = 0;
  line.scan_from =
      store_.for_some_copies_of(line.owner, *line.scan_from, step_left_, [&](const Copy& copy) {
        ++seen;
        if (!takes_part(line, copy)) return;
        line.waiting.push_back(copy.id.number);
        line.has_kept_copies = line.has_kept_copies || copy.primary || copy.retained;
      });
  step_left_ -= std::min(seen, step_left_);
}

// The owner goes on saving them. Meanwhile they make way, since some may have nowhere to go.
void Handovers::requeue_unanswered(Line& line, Time begun_by) {
  boost::unordered::erase_if(line.open, [&](const auto& entry) {
    const auto& [number, handover] = entry;
    if (!handover.awaits_witnesses() || handover.began > begun_by) return false;
    line.waiting.push_back(number);
    return true;
  });
}

std::size_t Handovers::window() const {
  const std::size_t shared = store_.has_ample_heap() ? kSharedWindow : kScarceWindow;
  return std::max(shared / lines_.size(), kLeastWindow);
}

// Half a window at a time, so that the batches stay large.
void Handovers::open_more(Line& line) {
  if (line.waiting.empty()) return;
  const std::size_t most = window();
  if (line.open.size() > most / 2) return;
  Numbers primaries;
  Numbers others;
  for (; line.open.size() < most && !line.waiting.empty(); line.waiting.pop_front()) {
    const std::uint64_t number = line.waiting.front();
    const Copy* copy = store_.find({line.owner, number});
    if (copy == nullptr || !takes_part(line, *copy) || line.open.contains(number)) continue;
    begin(line, number);
    (copy->primary ? primaries : others).push_back(number);
  }
  ask_owner(line, primaries, true);
  ask_owner(line, others, false);
}

Handovers::Handover& Handovers::begin(Line& line, std::uint64_t number) {
  return line.open[number] = {.serial = ++last_serial_, .began = context_.now};
}

void Handovers::ask_owner(const Line& line, const Numbers& numbers, bool are_primaries,
                          std::optional<PeerId> doubted) {
  const wire::Leaving leaving{.route = {line.owner},
                              .doubted = doubted ? peers_.address(*doubted) : Address{},
                              .has_no_primaries = !are_primaries,
                              .is_in_service = !context_.draining};
  for_each_part(numbers, wire::kMostItems,
                [&](auto part) { peers_.send(line.watch.node(), leaving, part); });
}

// A refusal ends the handover. The next begins by telling the owner which witness has failed.
void Handovers::take_answers() {
  std::map<std::pair<OwnerId, PeerId>, Numbers> refused;
  for (const auto& [id, serial, witness, is_given] : vouches_.take_answers()) {
    const auto found = lines_.find(id.owner);
    if (found == lines_.end()) continue;
    Line& line = found->second;
    Handover* handover = find_in(line.open, id.number);
    if (handover == nullptr || handover->serial != serial) continue;
    const Copy* copy = store_.find(id);
    if (copy == nullptr || !takes_part(line, *copy)) {
      line.open.erase(id.number);
    } else if (!is_given) {
      store_.retain(id);  // A cached copy may be the last.
      line.has_kept_copies = true;
      begin(line, id.number);
      refused[{id.owner, witness}].push_back(id.number);
    } else if (++handover->vouches == handover->copies) {
      succeed(line, id.number);
    }
  }
  for (const auto& [by, numbers] : refused)
    ask_owner(lines_.at(by.first), numbers, false, by.second);
}

// Answers age by the clock, so that those which lay in a socket through a pause do not count. A
// drain instead calls its witnesses once more at the end.
void Handovers::succeed(Line& line, std::uint64_t number) {
  constexpr int kMostLapses = 16;
  const Duration age = context_.now - line.open.at(number).began;
  line.open.erase(number);
  ++successes_;
  if (is_draining_) {
    const Copy* copy = store_.find({line.owner, number});
    if (copy != nullptr && copy->retained) line.confirmed.push_back(number);
  } else if (age <= context_.settings.timeout / 2 * (1 << line.lapses)) {
    store_.let_go({line.owner, number});
  } else {
    if (std::exchange(line.lapsed_at, context_.now) != context_.now) {
      line.lapses = std::min(line.lapses + 1, kMostLapses);
    }
    add(line, number);
  }
}

Ref Handovers::ref_of(const Line& line, const Copy& copy) const {
  return {copy.id, copy.size, copy.checksum, peers_.address(line.watch.node()),
          context_.settings.self};
}

}  // namespace plasmid
