// The pieces that need no Ack, because their socket copies them. That spares a thin exchange one of
// its three frames. See journal/thin-exchanges.md.
//
// Such a piece is pinned only until it has been copied. It then lies in the kernel's memory, and so
// counts against the budget until TCP has delivered it, or the peer has acknowledged a later piece.
// Nothing wakes a node for TCP's word, so the kernel is asked a little later.
//
// No Ack means no measure of the link, so pieces go this way only while the link is far from full,
// and only to a peer with which nothing has lately gone wrong.
#pragma once

#include "base/fifo.h"
#include "cluster/detector/detector.h"
#include "store/store.h"
#include "transfer/flow/budget.h"
#include "transfer/flow/shared_queue.h"

namespace plasmid {

class CopiedPieces {
 public:
  // Those of one connection.
  class Backlog : public ListHook<Backlog> {
   public:
    Backlog(CopiedPieces& all, PeerId peer) : all_(all), peer_(peer) {}
    Backlog(const Backlog&) = delete;
    Backlog& operator=(const Backlog&) = delete;
    ~Backlog() { all_.budget_.give_back(Direction::kSending, bytes_); }

    std::uint64_t bytes() const { return bytes_; }
    void add(Pin copy, std::uint64_t length, const SharedQueue::Place& place);
    // The socket has taken the oldest so many.
    void on_copied(std::size_t pieces);
    // All have left this machine.
    void settle();

   private:
    friend class CopiedPieces;

    CopiedPieces& all_;
    PeerId peer_;
    std::uint64_t bytes_ = 0;
    Fifo<Pin, 8> pins_;
    SharedQueue::Place place_{};  // Of the latest.
    Time sent_at_;                // The same.
    Time look_at_;
    std::optional<InFlight> in_flight_;  // Once they are late.
  };

  CopiedPieces(const Context& context, Peers& peers, Detector& detector, Budget& budget,
               SharedQueue& shared_queue)
      : context_(context),
        peers_(peers),
        detector_(detector),
        budget_(budget),
        shared_queue_(shared_queue) {}

  // Only acknowledged pieces show why a connection keeps breaking, or how slow its path is.
  void distrust(PeerId peer) {
    distrusted_until_[peer] = context_.now + (2 * context_.settings.timeout);
  }
  bool trusts(PeerId peer) const {
    const auto until = distrusted_until_.find(peer);
    return until == distrusted_until_.end() || until->second <= context_.now;
  }

  void flush();
  Time deadline() const;

 private:
  Duration pause() const;

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  Budget& budget_;
  SharedQueue& shared_queue_;
  List<Backlog> unsettled_;  // By `look_at_`.
  Map<PeerId, Time> distrusted_until_;
};

}  // namespace plasmid
