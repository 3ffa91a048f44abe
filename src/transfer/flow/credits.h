// Standing credit: the bytes that a sender may send with their offers, without waiting for grants.
// That halves the frames of a thin scatter. See journal/thin-exchanges.md.
//
// Credit is a grant for objects that are not yet named, and is set aside in the budget as one. All
// senders together get less than half of the budget for receiving, so the bound does not depend on
// their number. A sender that gets none waits for grants. Credit that lies unused is recalled when
// another sender lacks some.
//
// Nothing can hold back bytes that have credit, so they obey the receiver's window after the fact:
// credit is renewed only while those that were on their way together would have fitted in it.
#pragma once

#include "cluster/peers.h"
#include "transfer/flow/budget.h"

namespace plasmid {

class Credits {
 public:
  // That of one connection.
  class Account : public ListHook<Account> {
   public:
    Account(Credits& all, PeerId peer) : all_(all), peer_(peer) {}
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // These two return false for a breach of the protocol.
    bool spend(std::uint64_t size);
    bool on_credited(const wire::Credited& said);
    void on_landed(std::uint64_t size);
    void note_lack(std::uint64_t size);
    // Bytes have come for which there was no room.
    void note_waste() { wanted_ = 0; }
    // The news goes with the next message to the sender.
    void top_up(bool link_has_room);

    // What the sender does from now on, it does after this time.
    Time heard_at() const { return heard_at_; }

   private:
    friend class Credits;

    void release(std::uint64_t bytes);

    Credits& all_;
    PeerId peer_;
    std::uint64_t wanted_ = 0;
    std::uint64_t lent_ = 0;     // Until its pieces have landed.
    std::uint64_t unspent_ = 0;  // Of that.
    Time used_at_;
    Time heard_at_;
    Duration round_trip_{};  // Of the last Credit and its echo.
  };

  Credits(const Context& context, Peers& peers, Budget& budget)
      : context_(context), peers_(peers), budget_(budget) {}

  // The bytes with credit that have landed within their own round trip, and so were in flight
  // together. One sender that is slow or frozen adds only its own.
  std::uint64_t in_flight() const;

 private:
  std::uint64_t pool() const;
  bool can_lend(std::uint64_t bytes) const;
  void recall_one();

  const Context& context_;
  Peers& peers_;
  Budget& budget_;
  List<Account> accounts_;  // Those that have credit, least lately used first.
  std::size_t count_ = 0;   // Of those.
  // As of the last piece that landed.
  std::uint64_t in_flight_ = 0;
  Time landed_at_;
  Duration round_trip_{};
};

}  // namespace plasmid
