// Two nodes prove the shared secret to each other before anything else is parsed.
//
//   dialer:   Hello   my cluster, who I am, whom I want, whether TLS is to follow, my nonce, my
//                     socket, all signed
//   acceptor: Answer  my nonce, and how long I have listened, signed together with the Hello
//   dialer:   Proof   a signature over both, which a replay cannot make
//
// All three have a fixed size, so a stranger can make a node hold no more than this object.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "plasmid/address.h"
#include "wire/failure.h"

namespace plasmid::wire {

using Nonce = std::array<std::uint8_t, 16>;
using Signature = std::array<std::uint8_t, 32>;
using Key = std::array<std::uint8_t, 32>;

// The name under which a survey dials. It is sent the node's report in JSON, and nothing else.
inline constexpr Address kVisitor{};

Key key_from_secret(std::string_view secret);

// What a node shakes hands with. It offers the first key and accepts all, so that a cluster can
// change its secret one node at a time.
struct Keyring {
  std::vector<Key> keys;  // Never empty.
  bool encrypts = false;  // Both ends must agree.
  // The catalog's word on this node, or zeros until it has one. See Life.
  std::uint64_t cluster = 0;
  std::uint32_t term = 0;

  bool accepts(const Key& key) const { return std::ranges::find(keys, key) != keys.end(); }
};

// A pair of nodes has at most one connection for each of the first two. See Detector. Each of the
// two may also dial one for the view, which the other then knows as kCaller.
// kCatalog is for a node's connection to the catalog, which a member knows as kCatalogCaller.
// A reader may dial stripes, whose purposes are kStripeIn plus their numbers, from 1 up.
enum class Purpose : std::uint8_t {
  kUsual,
  kProbes,
  kView = 3,
  kCaller,
  kCatalog,
  kCatalogCaller,
  kStripeIn = 32,
  kStripeOut = 48
};
inline constexpr std::uint8_t kMostStripes = 8;
inline bool is_stripe(Purpose purpose, Purpose base) {
  return purpose > base && static_cast<int>(purpose) <= static_cast<int>(base) + kMostStripes;
}
inline Purpose as_accepted(Purpose dialed) {
  constexpr int kInToOut =
      static_cast<int>(Purpose::kStripeOut) - static_cast<int>(Purpose::kStripeIn);
  if (is_stripe(dialed, Purpose::kStripeIn))
    return static_cast<Purpose>(static_cast<int>(dialed) + kInToOut);
  if (dialed == Purpose::kCatalog) return Purpose::kCatalogCaller;
  return dialed == Purpose::kView ? Purpose::kCaller : dialed;
}

class Handshake {
 public:
  // `nonce` must be unpredictable. An acceptor reads `keyring` when the Hello has come.
  // `peer_term` is the latest that the dialer knows at that name: an earlier life refuses.
  static Handshake dial(const Keyring& keyring, const Address& self, const Address& peer,
                        Nonce nonce, Purpose purpose = Purpose::kUsual,
                        std::uint32_t peer_term = 0);
  // `listened` is at most the time for which this node has had its port.
  static Handshake accept(const Keyring& keyring, const Address& self, Nonce nonce,
                          Duration listened = Duration::max());

  // Puts the dialer's end of the connection into the Hello. REQUIRES: none of that has been sent.
  void set_source(const Address& source);

  // Where the peer's next bytes go. Empty once the handshake has ended.
  MutableBytes room();
  void mark_filled(std::size_t count);

  // What to send next, also after a failure. The dialer's Proof is here once it has succeeded, and
  // may share a packet with its first frame.
  Buffer& outbox() { return outbox_; }
  const Buffer& outbox() const { return outbox_; }

  bool succeeded() const { return step_ == Step::kSucceeded; }
  Cause failure() const { return failure_; }

  bool is_dialer() const { return keyring_ == nullptr; }

  bool awaits_proof() const { return step_ == Step::kProof; }
  // What the dialer gave to set_source(). Of an IPv6 address only the last four bytes travel, and
  // the rest is taken from the dialer's name.
  Address source() const;

  // The acceptor may believe these only once the handshake has succeeded.
  const Address& dialer() const { return hello_.from; }
  // The other end's is at least this.
  std::uint32_t peer_term() const { return is_dialer() ? hello_.to_term : hello_.from_term; }
  std::uint32_t dialer_version() const { return hello_.version; }
  Purpose purpose() const { return hello_.purpose; }
  bool encrypts() const { return hello_.encrypts != 0; }
  // The one that both sides have proved.
  const Key& key() const { return key_; }

  // What the acceptor gave to accept(), rounded down. REQUIRES: succeeded()
  Duration listened() const;

  // Depends on the secret and on all that was said, and is never sent. REQUIRES: succeeded()
  Key key_for_tls() const { return sign(Step::kSucceeded); }

 private:
  enum class Step : std::uint8_t { kHello, kAnswer, kProof, kSucceeded, kFailed, kMask };

  // The first two fields of each, and their sizes, stay the same in every version.
  struct Hello {
    std::uint32_t magic;
    std::uint16_t version;
    std::uint8_t encrypts;
    Purpose purpose;
    Address from;
    Address to;
    std::array<std::uint8_t, 10> nonce;
    std::array<std::uint8_t, 4> source_ip_end;
    std::uint16_t source_port;
    std::array<std::uint8_t, 8> cluster;
    std::uint32_t from_term;
    std::uint32_t to_term;
    std::array<std::uint8_t, 16> signature;  // The first half of one.
  };
  struct Answer {
    std::uint32_t magic;
    std::uint32_t refusal;  // A Cause.
    std::array<std::uint8_t, 12> nonce;
    std::uint32_t listened_ms;  // Masked, so that a replayed Hello learns nothing from it.
    Signature signature;
  };

  Handshake(const Address& self, Step step) : self_(self), step_(step) {}

  Signature sign(Step step) const;
  std::uint32_t mask() const;
  bool is_signed(Step step, const Signature& signature) const;
  bool find_key_of_hello();
  Cause check_hello();
  void on_hello();
  void on_answer();
  void end(Cause failure);

  const Keyring* keyring_ = nullptr;  // Only an acceptor has one.
  Key key_{};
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
