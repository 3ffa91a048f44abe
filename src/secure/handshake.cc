#include "secure/handshake.h"

#include <bit>

#include "base/check.h"

namespace plasmid::secure {
namespace {

constexpr std::uint32_t kMagic = 0x4d534c50;  // "PLSM"

// Versions up to 35 send a Hello of this size and then wait, and refuse with this many bytes.
constexpr std::size_t kShortestHello = 92;
constexpr std::size_t kShortestRefusal = 56;
// This refusal must be understood by every version.
static_assert(static_cast<int>(Cause::kWrongVersion) == 5);

template <Plain T>
MutableBytes room_in(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

}  // namespace

Handshake Handshake::dial(const wire::Keyring& keyring, const Address& self, const Address& peer,
                          const Seed& seed, wire::Purpose purpose, std::uint32_t peer_term) {
  Handshake handshake(self, seed, Step::kAnswer);
  handshake.key_ = keyring.keys.front();
  handshake.hello_ = {.magic = kMagic,
                      .version = keyring.version,
                      .encrypts = static_cast<std::uint8_t>(keyring.encrypts),
                      .purpose = purpose,
                      .from = self,
                      .to = peer,
                      .oldest_version = keyring.oldest_version,
                      .cluster = std::bit_cast<decltype(Hello::cluster)>(keyring.cluster),
                      .from_term = keyring.term,
                      .to_term = peer_term};
  return handshake;
}

// The ephemeral key depends on the prologue, so that no key seals two different Hellos.
void Handshake::say_hello(const Address& source) {
  if (step_ != Step::kAnswer) return;  // The seed has been wiped.
  const Hello before = hello_;
  std::ranges::copy(std::span(source.ip).last<4>(), hello_.source_ip_end.begin());
  hello_.source_port = source.port;
  if (noise_ && std::ranges::equal(bytes_of(before), bytes_of(hello_))) return;
  noise_.emplace(prologue(), bytes_of(key_), encrypts());
  check(noise_->write(derive(seed_, prologue()), {}, hello_.noise), "a first message is sound");
  outbox_.clear();
  extend(outbox_, bytes_of(hello_));
}

Address Handshake::source() const {
  Address source = hello_.to.is_ipv4() || hello_.from == wire::kVisitor ? hello_.to : hello_.from;
  std::ranges::copy(hello_.source_ip_end, std::span(source.ip).last<4>().begin());
  source.port = hello_.source_port;
  return source;
}

Handshake Handshake::accept(const wire::Keyring& keyring, const Address& self, const Seed& seed,
                            Duration listened) {
  Handshake handshake(self, seed, Step::kHello);
  handshake.keyring_ = &keyring;
  handshake.acceptor_.version = keyring.version;
  handshake.acceptor_.listened_ms = static_cast<std::uint32_t>(std::min<std::int64_t>(
      std::chrono::floor<std::chrono::milliseconds>(listened).count(), UINT32_MAX));
  return handshake;
}

MutableBytes Handshake::room() {
  switch (step_) {
    case Step::kHello:
      return room_in(hello_).subspan(filled_);
    case Step::kAnswer:
      return room_in(answer_).subspan(filled_);
    case Step::kProof:
      return room_in(proof_).subspan(filled_);
    default:
      return {};
  }
}

void Handshake::mark_filled(std::size_t count) {
  filled_ += count;
  const bool is_whole =
      room().empty() ||
      (step_ == Step::kHello && filled_ >= kShortestHello &&
       hello_.version < keyring_->oldest_version) ||
      (step_ == Step::kAnswer && filled_ >= kShortestRefusal && answer_.refusal != 0);
  if (!is_whole) return;
  filled_ = 0;
  if (step_ == Step::kHello) {
    on_hello();
  } else if (step_ == Step::kAnswer) {
    on_answer();
  } else if (step_ == Step::kProof) {
    end(Cipher(session_.receiving).open(proof_, {}) ? Cause::kNone : Cause::kWrongSecret);
  }
}

bool Handshake::find_key_of_hello() {
  return std::ranges::any_of(keyring_->keys, [this](const wire::Key& key) {
    key_ = key;
    return noise_.emplace(prologue(), bytes_of(key), encrypts()).read(hello_.noise, {});
  });
}

Cause Handshake::check_hello() {
  if (hello_.version < keyring_->oldest_version || hello_.oldest_version > keyring_->version)
    return Cause::kWrongVersion;
  // A much later version may lay its Hello out in another way.
  if (!find_key_of_hello())
    return hello_.version > keyring_->version + 1 ? Cause::kWrongVersion : Cause::kWrongSecret;
  if (encrypts() != keyring_->encrypts) return Cause::kWrongEncryption;
  if (purpose() == wire::Purpose::kCatalog) return Cause::kNone;  // A catalog has no name.
  if (hello_.to != self_ || hello_.from == self_) return Cause::kWrongName;
  const auto cluster = std::bit_cast<std::uint64_t>(hello_.cluster);
  if (hello_.from == wire::kVisitor && cluster == 0) return Cause::kNone;
  if (keyring_->cluster != 0 && cluster != keyring_->cluster) return Cause::kOtherCluster;
  if (keyring_->term == 0 || keyring_->term < hello_.to_term) return Cause::kNoMember;
  return Cause::kNone;
}

void Handshake::on_hello() {
  if (hello_.magic != kMagic) return end(Cause::kUnreachable);
  if (const Cause refusal = check_hello(); refusal != Cause::kNone) return refuse(refusal);
  answer_.magic = kMagic;
  if (!noise_->write(seed_, bytes_of(acceptor_), answer_.noise)) return refuse(Cause::kWrongSecret);
  session_ = noise_->split(false);
  extend(outbox_, bytes_of(answer_));
  step_ = Step::kProof;
}

void Handshake::on_answer() {
  if (answer_.magic != kMagic || !noise_) return end(Cause::kUnreachable);
  // Anyone can forge a refusal, so it is believed only as far as the wording of an error.
  for (const Cause refusal : {Cause::kWrongVersion, Cause::kWrongEncryption, Cause::kWrongName,
                              Cause::kOtherCluster, Cause::kNoMember}) {
    if (answer_.refusal == static_cast<std::uint32_t>(refusal)) return end(refusal);
  }
  if (answer_.refusal != 0 || !noise_->read(answer_.noise, room_in(acceptor_)))
    return end(Cause::kWrongSecret);
  session_ = noise_->split(true);
  Cipher(session_.sending).seal({}, proof_);
  extend(outbox_, proof_);
  end(Cause::kNone);
}

void Handshake::refuse(Cause refusal) {
  extend(outbox_, bytes_of(Answer{kMagic, static_cast<std::uint32_t>(refusal), {}}));
  end(refusal);
}

// Forgets all from which the session's keys could be made again.
void Handshake::end(Cause failure) {
  failure_ = failure;
  step_ = failure == Cause::kNone ? Step::kSucceeded : Step::kFailed;
  noise_.reset();
  sodium_memzero(seed_.data(), seed_.size());
}

}  // namespace plasmid::secure
