// For how long a peer, or an owner, has given no proof of life. Every verdict that a node reaches
// about another rests on this.
//
// An answer proves life only as of when its question was sent. It may have lain in a socket through
// a freeze or a cut, and its sender may have failed in another way since. A peer's own requests
// prove nothing: they go on arriving when nothing reaches it.
//
// But slow is not dead. Old answers come in one burst, so if they keep coming for over a tick while
// a later question is open, that question is queued behind them, and the wait is no silence. A
// burst after a gap may have been held up by a cut, so it counts only from about the end of the
// last.
#pragma once

#include <cstdint>
#include <vector>

#include "transfer/context.h"

namespace plasmid {

class Silence {
 public:
  explicit Silence(const Context& context) : context_(context) {}

  Ticks length() const { return length_; }
  Ticks proof_age() const { return proof_age_; }
  // By how much more than that the last proof is old, because answers are queued.
  Ticks lag() const { return proof_age_ - length_; }

  void tick();
  // Silence counts only while something waits.
  void restart();

  // Questions overlap, so that one slow answer does not hold up the next proof too.
  bool is_time_to_ask(Ticks interval) const;
  void on_asked(std::uint64_t question) { open_.push_back({question, context_.now}); }
  // Questions are answered in order.
  void on_answered(std::uint64_t question);
  // The open questions have been lost.
  void on_reset();

  // Those asked since have been queued behind a handshake of this age.
  void on_connected(Ticks age);

  // For an owner, whose answers share a link with its node's and so lag as much.
  void allow_for(const Silence& link);

  // An answer to some other question, which was sent then.
  void on_proof(Time asked);
  // An answer, or a part of one, of whatever age.
  void on_heard();

 private:
  struct Question {
    std::uint64_t number;
    Time sent;
  };

  const Context& context_;
  Ticks proof_age_ = 0;
  Ticks length_ = 0;
  Time connected_at_ = kNever;  // Until that connection has brought an answer.
  Ticks grace_ = 0;             // What is left of the time for its first answers.
  int connections_ = 0;         // Since the last proof.
  std::vector<Question> open_;
  // The first and the latest of a run of answers that left a question open.
  Time queued_since_ = kNever;
  Time heard_at_;
};

}  // namespace plasmid
