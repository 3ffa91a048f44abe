// For how long a peer, or an owner, has given no sign of life. Every verdict that a node reaches
// about another rests on this. `Questions` says when it was last proved to live. The other two
// classes excuse the part of the time since then which may have been spent in a queue.
#pragma once

#include <cstdint>
#include <vector>

#include "transfer/context.h"

namespace plasmid {

// An answer proves life only as of when its question was sent. It may have lain in a socket through
// a freeze or a cut, and its sender may have failed in another way since. A peer's own requests
// prove nothing: they go on arriving when nothing reaches it.
class Questions {
 public:
  struct Question {
    std::uint64_t number;
    Time sent;
    std::uint64_t next_ping;  // The first that followed it on the same link.
  };

  explicit Questions(const Context& context) : context_(context) {}

  Ticks proof_age() const { return proof_age_; }
  const Question* oldest_open() const { return open_.empty() ? nullptr : &open_.front(); }

  void tick() { ++proof_age_; }
  // Questions overlap, so that one slow answer does not hold up the next proof too.
  bool is_time_to_ask(Ticks backoff) const;
  void on_asked(std::uint64_t number, std::uint64_t next_ping);
  // They are answered in order. False if this one is not open.
  bool on_answered(std::uint64_t number);
  void on_proof(Time then) { proof_age_ = std::min(proof_age_, context_.ticks_since(then)); }
  void forget() { open_.clear(); }

 private:
  const Context& context_;
  Ticks proof_age_ = 0;
  std::vector<Question> open_;
};

// A peer's. Slow is not dead: old answers come in one burst, so if they keep coming for over a tick
// while a later question is open, that question is queued behind them, and the wait is no silence.
// A burst after a gap may have been held up by a cut, so it counts only from about the end of the
// last.
class Silence {
 public:
  explicit Silence(const Context& context) : context_(context), pings_(context) {}

  Ticks length() const { return std::min(unheard_, contact_age_); }
  Ticks proof_age() const { return pings_.proof_age(); }
  // By how much more than that the last proof is old, because answers are queued.
  Ticks lag() const { return proof_age() - length(); }
  // Its last answer took over a tick, or the next is doing so.
  bool is_slow() const;

  // The length but for handshakes and stray bytes, which show only that the node is there.
  Ticks unheard() const { return unheard_; }
  bool is_connected() const { return is_connected_; }
  // How much of that is excused for an owner, while its first answer may be on its way.
  Ticks grace() const;

  void tick();
  // Silence counts only while something waits.
  void restart();

  bool is_time_to_ask(Ticks backoff) const { return pings_.is_time_to_ask(backoff); }
  void on_asked(std::uint64_t ping) { pings_.on_asked(ping, ping + 1); }
  void on_answered(std::uint64_t ping);
  // An answer to some other question, which was sent then.
  void on_proof(Time asked);
  // An answer, or a part of one, of whatever age.
  void on_heard();
  // Bytes that may be part of an answer, or of a request.
  void on_fragment();
  void note_round_trip(Time asked) { was_slow_ = is_over_a_tick_ago(asked); }

  void on_connected(Ticks handshake_age);
  void on_reset();

 private:
  bool is_over_a_tick_ago(Time then) const { return context_.now - then > context_.length_of(1); }

  const Context& context_;
  Questions pings_;
  Ticks unheard_ = 0;
  Ticks contact_age_ = 0;
  int connections_ = 0;  // Since the last proof.
  bool is_connected_ = false;
  bool has_spoken_ = false;  // On this connection.
  bool was_slow_ = false;
  // The first and the latest of a run of answers that left a question open.
  Time queued_since_ = kNever;
  Time heard_at_;
};

// An owner's. Its answers share the link to its node, and that node answers each ping only after
// the owner has had time for the questions before it. So until a pong overtakes an answer, nothing
// is known against the owner, and it is as silent as the link.
class OwnerSilence {
 public:
  OwnerSilence(const Context& context, const Silence& link)
      : context_(context), link_(link), reports_(context) {}

  Ticks length() const;
  Ticks proof_age() const { return reports_.proof_age(); }

  void tick();
  void restart() { on_proof(context_.now); }

  bool is_time_to_ask(Ticks backoff) const { return reports_.is_time_to_ask(backoff); }
  void on_asked(std::uint64_t round, std::uint64_t next_ping) {
    reports_.on_asked(round, next_ping);
  }
  void on_answered(std::uint64_t round);
  // Its node has answered all pings up to this one.
  void on_ponged(std::uint64_t ping);
  void on_proof(Time then);
  // The same from other nodes, for an owner that has been asked itself.
  void on_hearsay(Time then);
  // The open questions have been lost. A refusal says that its node was gone.
  void on_reset(bool is_refusal);

 private:
  Ticks behind_link() const;

  const Context& context_;
  const Silence& link_;
  Questions reports_;
  Ticks unheard_ = 0;
  Ticks hearsay_age_ = 0;
  bool is_blamed_ = false;  // Something is known against it, and it has not answered since.
};

}  // namespace plasmid
