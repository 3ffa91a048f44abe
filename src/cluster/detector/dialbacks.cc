#include "cluster/detector/dialbacks.h"

namespace plasmid {
namespace {

constexpr std::size_t kMostHeld = 1024;

}  // namespace

bool Dialbacks::may_hold_for(PeerId peer) {
  if (peer == kSelf || has_proof()) return true;
  ask(peer);
  return false;
}

void Dialbacks::ask(PeerId link) {
  if (asked_.insert(link).second) peers_.send(link, wire::DialBack{context_.settings.incarnation});
}

void Dialbacks::hold(PeerId from, const wire::Message& message) {
  if (held_.size() == kMostHeld) return;
  held_.push_back({from, message.kind, {message.body.begin(), message.body.end()}, context_.ticks});
}

void Dialbacks::expect(PeerId link, std::uint64_t incarnation) {
  Caller& caller = callers_[peer_at(link)];
  if (caller.incarnation != incarnation) caller = {incarnation, context_.now};
  caller.link = link;
}

// The answer to an older ping may be from the caller's earlier life.
bool Dialbacks::is_misled(PeerId link, const wire::NodePong& pong) {
  if (!checks_a_name_on(link)) return false;
  const Caller* caller = find_in(callers_, peer_at(link));
  if (Time(Duration(pong.sent)) < caller->since) return false;
  const bool is_another = caller->incarnation != pong.incarnation;
  if (is_another)
    peers_.send(caller->link, wire::NameTaken{caller->incarnation, pong.incarnation, pong.age});
  callers_.erase(peer_at(link));
  return is_another;
}

void Dialbacks::tick() {
  asked_.clear();
  std::erase_if(held_,
                [this](const Held& held) { return context_.ticks > held.since + kAskAfter; });
}

}  // namespace plasmid
