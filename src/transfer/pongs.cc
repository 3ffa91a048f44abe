#include "transfer/pongs.h"

#include "wire/peer_messages.h"

namespace plasmid {

Pongs::Debt& Pongs::debt_to(PeerId peer) {
  Debt& debt = find_or_make(debts_, peer, peer);
  enlist(changed_, debt);
  return debt;
}

void Pongs::on_owner_answered(PeerId peer) {
  Debt* debt = find_stable(debts_, peer);
  if (debt != nullptr && debt->confirms > 0 && --debt->confirms == 0) enlist(changed_, *debt);
}

// An owner's time runs from here, where its questions leave. A node that is short of processor time
// may have taken ticks to read them all.
void Pongs::flush() {
  while (!changed_.empty()) {
    Debt& debt = take_front(changed_);
    if (debt.confirms == 0) {
      pay(debt);
    } else if (debt.due == kNever) {
      debt.due = context_.now + context_.length_of(1) / 2;
      waiting_.push_back(debt);
    }
  }
  while (deadline() <= context_.now) pay(waiting_.front());
}

void Pongs::pay(Debt& debt) {
  const PeerId peer = debt.peer;
  for (; debt.pongs > 0; --debt.pongs) peers_.send(peer, wire::Pong{});
  debts_.erase(peer);
}

}  // namespace plasmid
