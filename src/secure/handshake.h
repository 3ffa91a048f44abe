// Two nodes prove the shared secret to each other, and agree on keys, before anything else is
// parsed.
//
//   dialer:   Hello   my versions, my cluster, who I am, whom I want, whether I encrypt, my socket;
//                     and Noise's first message, to which all that is the prologue
//   acceptor: Answer  Noise's second message, which holds my version and how long I have listened
//   dialer:   Proof   an empty transport message. Anyone can replay a Hello, but cannot make this
//
// All three have a fixed size, so a stranger can make a node hold no more than this object.
#pragma once

#include "base/time.h"
#include "secure/noise.h"
#include "wire/failure.h"
#include "wire/handshake.h"

namespace plasmid::secure {

using Seed = Secret<32>;

class Handshake {
 public:
  // `seed` must be unpredictable, and new. An acceptor reads `keyring` when the Hello has come.
  // `peer_term` is the latest that the dialer knows at that name: an earlier life refuses.
  static Handshake dial(const wire::Keyring& keyring, const Address& self, const Address& peer,
                        const Seed& seed, wire::Purpose purpose = wire::Purpose::kUsual,
                        std::uint32_t peer_term = 0);
  // `listened` is at most the time for which this node has had its port.
  static Handshake accept(const wire::Keyring& keyring, const Address& self, const Seed& seed,
                          Duration listened = Duration::max());

  // Puts the Hello into the outbox, with the dialer's end of the connection. It may be called again
  // for another socket. REQUIRES: is_dialer(), and nothing has been sent.
  void say_hello(const Address& source);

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
  // What the dialer gave to say_hello(). Of an IPv6 address only the last four bytes travel, and
  // the rest is taken from the dialer's name.
  Address source() const;
  // No two Hellos that were made with the secret have the same.
  std::uint64_t hello_digest() const { return checksum_of(bytes_of(hello_)); }

  // The acceptor may believe these only once the handshake has succeeded.
  const Address& dialer() const { return hello_.from; }
  // The other end's is at least this.
  std::uint32_t peer_term() const { return is_dialer() ? hello_.to_term : hello_.from_term; }
  // The connection speaks the lower of this and our own.
  std::uint16_t peer_version() const { return is_dialer() ? acceptor_.version : hello_.version; }
  wire::Purpose purpose() const { return hello_.purpose; }
  bool encrypts() const { return hello_.encrypts != 0; }
  // The one that both sides have proved.
  const wire::Key& key() const { return key_; }

  // What the acceptor gave to accept(), rounded down. REQUIRES: succeeded()
  Duration listened() const { return std::chrono::milliseconds(acceptor_.listened_ms); }

  // The keys for all that follows the Proof. The handshake keeps no copy. REQUIRES: succeeded()
  Session take_session() { return std::exchange(session_, {}); }

 private:
  enum class Step : std::uint8_t { kHello, kAnswer, kProof, kSucceeded, kFailed };

  // The first two fields of a Hello and of an Answer stay the same in every version.
  struct Hello {
    std::uint32_t magic;
    std::uint16_t version;
    std::uint8_t encrypts;
    wire::Purpose purpose;
    Address from;
    Address to;
    std::uint16_t oldest_version;
    std::uint16_t source_port;
    std::array<std::uint8_t, 4> source_ip_end;
    std::array<std::uint8_t, 8> cluster;
    std::uint32_t from_term;
    std::uint32_t to_term;
    std::array<std::byte, Noise::kOverhead> noise;
  };
  struct Acceptor {
    std::uint32_t listened_ms;
    std::uint16_t version;
    std::uint16_t unused;
  };
  struct Answer {
    std::uint32_t magic;
    std::uint32_t refusal;  // A Cause.
    std::array<std::byte, Noise::kOverhead + sizeof(Acceptor)> noise;
  };

  Handshake(const Address& self, const Seed& seed, Step step)
      : seed_(seed), self_(self), step_(step) {}

  Bytes prologue() const { return bytes_of(hello_).first(offsetof(Hello, noise)); }
  bool find_key_of_hello();
  Cause check_hello();
  void on_hello();
  void on_answer();
  void refuse(Cause refusal);
  void end(Cause failure);

  const wire::Keyring* keyring_ = nullptr;  // Only an acceptor has one.
  wire::Key key_{};
  Seed seed_;
  std::optional<Noise> noise_;
  Session session_;
  Address self_;
  Step step_;
  Cause failure_ = Cause::kNone;
  Hello hello_{};
  Answer answer_{};
  Acceptor acceptor_{};
  std::array<std::byte, kTagBytes> proof_{};
  std::size_t filled_ = 0;
  Buffer outbox_;
};

}  // namespace plasmid::secure
