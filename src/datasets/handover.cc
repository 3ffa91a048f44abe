#include "datasets/handover.h"

namespace plasmid::datasets {

void Handover::set_witnesses(std::span<const Address> witnesses) {
  suggested_at_ = site_.beats();
  if (std::ranges::equal(witnesses, witnesses_)) return;
  witnesses_.assign(witnesses.begin(), witnesses.end());
  asked_ = 0;
}

void Handover::ask() {
  if (!waiting_since_) waiting_since_ = site_.beats();
  const DrainMarks& marks = site_.drain_marks();
  if (asked_ > marks.ask_after && site_.beats() - asked_at_ < kAskEvery) return;
  if (id_ < marks.hash_after) {
    id_ = site_.next_serial();
    vouches_.clear();
    confirmed_by_.clear();
  }
  asked_ = site_.next_serial();
  asked_at_ = site_.beats();
  const wire::AskToVouch question{key_, {id_, asked_, site_.now().time_since_epoch().count()}};
  for (const Address& node : witnesses_) site_.send(node, question);
}

// Readers look for copies only on the nodes in --peers.
bool Handover::on_answer(const Address& from, const wire::Vouch& answer) {
  if (answer.question.handover != id_ || from == site_.self() || !site_.is_member(from))
    return false;
  if (answer.is_given == 0) {
    vouches_.erase(from);
    return false;
  }
  wire::HandoverQuestion& latest = vouches_[from];
  if (answer.question.number > latest.number) latest = answer.question;
  return count_vouches();
}

// An answer ages from when it was asked for, and by the clock, so that no pause or queue on the way
// can make it seem fresh.
bool Handover::count_vouches() {
  const Time oldest = site_.now() - site_.settings().timeout / 2;
  std::erase_if(vouches_, [&](const auto& entry) {
    const wire::HandoverQuestion& question = entry.second;
    return Time(Duration(question.asked_ns)) < oldest ||
           question.number <= site_.drain_marks().ask_after;
  });
  if (vouches_.size() < key_.copies) return false;
  const auto questions = std::views::values(vouches_);
  confirmed_ = std::ranges::min(questions, {}, &wire::HandoverQuestion::number).number;
  waiting_since_.reset();
  const auto nodes = std::views::keys(vouches_);
  if (!std::ranges::equal(nodes, confirmed_by_)) {
    confirmed_by_.assign(nodes.begin(), nodes.end());
    moved_ = site_.next_serial();
  }
  return true;
}

}  // namespace plasmid::datasets
