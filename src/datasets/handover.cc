#include "datasets/handover.h"

namespace plasmid::datasets {

void Handover::set_witnesses(std::span<const Address> witnesses, bool gives_up_a_rack) {
  gives_up_a_rack_ = gives_up_a_rack;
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
  Serial& latest = vouches_[from];
  latest = std::max(latest, answer.question.number);
  return is_fresh(answer.question) && confirm(answer.question.number);
}

// An answer ages from when it was asked for, and by the clock, so that no pause or queue on the way
// can make it seem fresh.
bool Handover::is_fresh(const wire::HandoverQuestion& question) const {
  return Time(Duration(question.asked_ns)) >= site_.now() - site_.settings().timeout / 2 &&
         question.number > site_.drain_marks().ask_after;
}

// A witness that answered while another was still hashing must have answered again since.
bool Handover::confirm(Serial question) {
  std::vector<Address> nodes;
  for (const auto& [node, latest] : vouches_) {
    if (latest >= question) nodes.push_back(node);
  }
  if (nodes.size() < key_.copies) return false;
  confirmed_ = std::max(confirmed_, question);
  waiting_since_.reset();
  if (std::exchange(confirmed_by_, nodes) != nodes) moved_ = site_.next_serial();
  return true;
}

}  // namespace plasmid::datasets
