// The half of a Dataset that decides whether this node's copy is a primary.
#include "datasets/dataset.h"

namespace plasmid::datasets {

Role Dataset::role() const {
  if (is_putting()) return Role::kPutting;
  if (!is_primary_) return is_kept() ? Role::kRetained : Role::kCache;
  return is_provisional() ? Role::kProvisional : Role::kPrimary;
}

// The keeper that gave the order knows a source, and is waiting to hear of the new primary. A copy
// that is here for any other reason shows that the name is known, so it never becomes provisional.
void Dataset::on_keep(const Address& from, const wire::KeepDataset& order) {
  const bool is_provisional_order = order.is_provisional != 0 && (is_provisional() || is_gone());
  if (!is_wanted()) search_.last_seen = site_.beats();
  if (!std::exchange(is_primary_, true)) {
    need_ = order.need;
    search_.laps = 0;
    if (is_whole()) image_->ask_for_check();
  }
  order_ = {from, is_provisional_order, order_ ? order_->since : site_.now()};
  if (!is_provisional_order && !image_) {
    site_.core().transfer().promotion_gate().on_repair(order_->since);
  }
  account();
  from == keeper_ ? report(true) : turn_to(from);
}

// The room for a repair may be that of last copies. A reader does not wait for them.
std::optional<Time> Dataset::repair_ordered_at() const {
  if (!order_ || order_->is_provisional || !waiters_.empty()) return std::nullopt;
  return order_->since;
}

bool Dataset::awaits_promotions() const {
  if (image_ || !repair_ordered_at()) return false;
  const std::uint64_t bytes = Layout(search_.source->shape.room()).footprint(kPage);
  PromotionGate& gate = site_.core().transfer().promotion_gate();
  return gate.closed_until(bytes, order_->since, kPage) > site_.now();
}

// A doubt begins anew, since the answer to an earlier one may be from before this loss.
bool Dataset::doubt() {
  if (!is_cached_put()) return false;
  doubt_ = site_.next_serial();
  account();
  return true;
}

// Gives up a primary on which nobody can have counted yet, since it is not whole or not final.
void Dataset::resign(bool is_full) {
  if (is_putting()) return;
  if (order_)
    site_.send(order_->keeper, wire::DeclineDataset{key_, is_full ? Room::kNone : Room::kAmple});
  if (is_provisional()) image_.reset();
  order_.reset();
  is_primary_ = false;
}

void Dataset::on_release(const wire::In<wire::ReleaseDataset>& hint) {
  if (is_putting()) return;
  if (!is_whole() || is_provisional()) return resign(false);
  if (!handover_ && is_primary_) handover_ = std::make_unique<Handover>(site_, key_);
  if (handover_) handover_->set_witnesses(hint.items, hint.gives_up_a_rack != 0);
}

// This is the only way in which a sound and final primary becomes cache.
void Dataset::on_vouch(const Address& from, const wire::Vouch& answer) {
  if (handover_ && handover_->on_answer(from, answer)) is_primary_ = false;
}

bool Dataset::is_leaving() const {
  if (!handover_) return false;
  const Serial wanted = site_.drain_marks().ask_after;
  return is_primary_ || (wanted != 0 && !handover_->is_confirmed_since(wanted));
}

bool Dataset::is_at_rest() const {
  return is_whole() && !is_putting() && !is_provisional() && !is_leaving();
}

// A copy that is being installed needs no other node, so it may be the last. One whose bytes came
// after `serial` has had a living source since then, and waiting for each such would never end.
bool Dataset::can_be_spared_since(Serial serial) const {
  if (key_.is_path()) return true;
  if (is_primary_ || is_putting()) return false;
  return !was_filled_before(serial) || (handover_ && handover_->is_confirmed_since(serial));
}

// A primary needs more room than a cached copy does, and may never get it.
bool Dataset::holds_up_a_reader() const {
  return is_in(Image::Stage::kWaitingForRoom) && order_ && !waiters_.empty() &&
         site_.beats() - waiters_.front().since >= kAskEvery;
}

void Dataset::review_custody() {
  if (key_.is_path()) return;
  if (!is_cached_put()) doubt_ = 0;
  if (holds_up_a_reader()) resign(true);
  const bool is_final = is_whole() && !is_provisional();
  if (is_final) order_.reset();
  if (site_.is_draining() && !is_final && !is_in(Image::Stage::kInstalling)) resign(false);
  if (!is_final || is_putting()) {
    handover_.reset();
  } else if (!site_.is_draining()) {
    // A keeper may not yet know that a drain was cancelled, and only a drain is worth a rack.
    if (handover_ && (!is_primary_ || handover_->has_lapsed() || handover_->gives_up_a_rack())) {
      handover_.reset();
    }
  } else if (!handover_) {
    handover_ = std::make_unique<Handover>(site_, key_);
  }
  if (is_leaving()) handover_->ask();
  answer_inquiries();
}

bool Dataset::can_vouch() const {
  return is_whole() && !image_->is_damaged() && is_primary_ && !is_provisional() && !handover_ &&
         !site_.is_draining();
}

// Two primaries may each be told to leave in favour of the other. One that need not leave ends its
// own handover when it is asked, so that it never stands in the way of a drain.
void Dataset::on_ask_to_vouch(const Address& from, const wire::HandoverQuestion& question) {
  if (!site_.is_draining()) handover_.reset();
  if (!can_vouch()) return site_.send(from, wire::Vouch{key_, question, 0});
  const auto [entry, is_new] = inquiries_.try_emplace(from);
  Inquiry& inquiry = entry->second;
  const bool needs_check = is_new || inquiry.question.handover != question.handover;
  inquiry = {question, needs_check ? image_->ask_for_check() : inquiry.check};
  answer_inquiries();
}

void Dataset::answer_inquiries() {
  for (auto& [asker, inquiry] : inquiries_) {
    if (inquiry.is_answered || (is_whole() && !image_->has_passed(inquiry.check))) continue;
    inquiry.is_answered = true;
    site_.send(asker, wire::Vouch{key_, inquiry.question, can_vouch() ? 1U : 0U});
  }
  if (!is_whole()) inquiries_.clear();
}

void Dataset::account() {
  if (image_) image_->set_kept(is_kept());
  Ledger::Entry entry;
  Ledger::Amounts& amounts = entry.amounts;
  amounts.whole = is_whole() ? 1 : 0;
  amounts.bytes = room_bytes();
  amounts.cached_puts = is_cached_put() ? 1 : 0;
  if (is_primary_) {
    amounts.primaries = 1;
    amounts.quota_bytes = need_.quota;
    amounts.promised_bytes = amounts.bytes == 0 ? need_.room : 0;
  } else if (is_whole() && !is_kept() && !is_in_use() && !is_in_doubt()) {
    amounts.evictable_bytes = amounts.bytes;
    entry.last_use = last_use_;
  }
  ledger_.replace(key_, std::exchange(accounted_, entry), entry);
}

}  // namespace plasmid::datasets
