// Two nodes prove the shared secret to each other before anything else is parsed.
//
//   dialer:   Hello   who I am, whom I want, my nonce, all signed
//   acceptor: Answer  my nonce, signed together with the Hello
//   dialer:   Proof   a signature over both, which a replay cannot make
//
// All three have a fixed size, so a stranger can make a node hold no more than this object.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "plasmid/address.h"
#include "wire/failure.h"

namespace plasmid::wire {

using Nonce = std::array<std::uint8_t, 16>;
using Signature = std::array<std::uint8_t, 32>;
using Key = std::array<std::uint8_t, 32>;

// The name under which a survey dials. It is sent the node's report in JSON, and nothing else.
inline constexpr Address kVisitor{};

Key key_from_secret(std::string_view secret);

class Handshake {
 public:
  // `nonce` must be unpredictable.
  static Handshake dial(const Key& key, const Address& self, const Address& peer, Nonce nonce);
  static Handshake accept(const Key& key, const Address& self, Nonce nonce);

  // Where the peer's next bytes go. Empty once the handshake has ended.
  MutableBytes room();
  void mark_filled(std::size_t count);

  // What to send next, also after a failure. The dialer's Proof is here once it has succeeded, and
  // may share a packet with its first frame.
  Buffer& outbox() { return outbox_; }

  bool succeeded() const { return step_ == Step::kSucceeded; }
  Cause failure() const { return failure_; }

  // The acceptor may believe this only once the handshake has succeeded.
  const Address& dialer() const { return hello_.from; }
  std::uint32_t dialer_version() const { return hello_.version; }

 private:
  enum class Step : std::uint8_t { kHello, kAnswer, kProof, kSucceeded, kFailed };

  // The first two fields of each, and their sizes, stay the same in every version.
  struct Hello {
    std::uint32_t magic;
    std::uint32_t version;
    Address from;
    Address to;
    Nonce nonce;
    Signature signature;
  };
  struct Answer {
    std::uint32_t magic;
    std::uint32_t refusal;  // A Cause.
    Nonce nonce;
    Signature signature;
  };

  Handshake(const Key& key, const Address& self, Step step) : key_(key), self_(self), step_(step) {}

  Signature sign(Step step) const;
  bool is_signed(Step step, const Signature& signature) const;
  Cause check_hello() const;
  void on_hello();
  void on_answer();
  void end(Cause failure);

  Key key_;
  Address self_;
  Step step_;
  Cause failure_ = Cause::kNone;
  Hello hello_{};
  Answer answer_{};
  Signature proof_{};
  std::size_t filled_ = 0;
  Buffer outbox_;
};

}  // namespace plasmid::wire
