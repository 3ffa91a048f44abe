// The connections on which one peer's pieces reach this node, and the grants that are open on each.
//
// An idle or slow peer has only the usual link. A cloud caps each connection, and one core reads
// it, so this node dials stripes to a peer that delivers fast: their number follows the rate, and
// so grows only while they add to it. Each stripe has its own grants and acknowledgements.
//
// Stripes are only ever a way to go faster. If one breaks or stalls, all are closed, and their open
// grants are repeated on the usual link. So no other part of the node sees them fail. See
// journal/connections.md.
#pragma once

#include <memory>
#include <vector>

#include "base/fifo.h"
#include "transfer/flow/want.h"

namespace plasmid {

class Routes {
 public:
  Routes(const Context& context, Peers& peers, PeerId peer)
      : context_(context), peers_(peers), peer_(peer) {}

  // The open grants.
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const Granted& oldest() const;  // REQUIRES: !empty()
  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& grant : usual_.granted) visit(*grant);
    for (const auto& grant : unasked_) visit(*grant);
    for (const auto& stripe : stripes_) {
      for (const auto& grant : stripe->granted) visit(*grant);
    }
  }

  // The stripe for the next grant that may go on any. Zero is the usual link.
  std::uint8_t choose();
  void send(Pool<Granted>::Pointer grant);
  // For a piece that will come on the usual link without being asked for.
  void expect(Pool<Granted>::Pointer grant);

  // Moves the grants that these pieces answer to the front, in the pieces' order. False if a piece
  // answers no grant, or has the wrong length.
  bool match(std::uint8_t stripe, std::span<const wire::Piece> pieces);
  // These three REQUIRE that a piece was matched.
  Granted& at(std::uint8_t stripe, std::size_t index) { return *route(stripe).granted[index]; }
  void on_payload(std::uint8_t stripe) { route(stripe).last_progress = context_.now; }
  void pop(std::uint8_t stripe, const wire::Piece& piece);
  void acknowledge();

  // Those that share the open grants. Slow pushes leave the stripes unused. REQUIRES: !empty()
  std::size_t connections() const { return oldest().stripe == 0 ? 1 : stripes_.size(); }
  bool has_stripes() const { return !stripes_.empty(); }
  bool lacks_stripes() const { return stripes_.size() < wanted_; }
  void dial_stripes();
  void on_stripe_open(std::uint64_t stripe);
  void on_stripe_reset(std::uint8_t stripe);
  // Closes the stripes if the peer is no longer fast, or if one has stalled.
  void review(Duration time_to_stall);
  // The peer closes its ends by itself when the usual link is reset.
  void disconnect_stripes();

 private:
  using Grants = Fifo<Pool<Granted>::Pointer, 8>;

  struct Route {
    Grants granted;
    std::uint64_t owed_bytes = 0;
    std::uint64_t to_acknowledge = 0;
    Time last_progress;
    bool is_open = false;  // Of a stripe: the peer at the usual link has said that it leads there.
  };

  Route& route(std::uint8_t stripe) { return stripe == 0 ? usual_ : *stripes_[stripe - 1]; }
  // How long a stripe may be silent, or its peer slow.
  Duration patience() const;
  bool is_fast() const { return context_.now - fast_at_ < patience(); }
  void measure(std::uint64_t bytes);
  void close_stripes();
  void back_off();

  const Context& context_;
  Peers& peers_;
  PeerId peer_;
  Route usual_;
  Grants unasked_;  // Until they are matched.
  std::vector<std::unique_ptr<Route>> stripes_;
  std::size_t size_ = 0;

  std::uint8_t chosen_ = 0;
  std::uint64_t run_bytes_ = 0;  // Granted since it was chosen.
  std::uint64_t run_length_ = 0;

  Time sample_start_ = context_.now;
  std::uint64_t sample_bytes_ = 0;
  std::size_t wanted_ = 0;
  Time fast_at_;
  Time no_stripes_before_ = Time::min();
  Duration backoff_{};
};

}  // namespace plasmid
