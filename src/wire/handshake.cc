#include "wire/handshake.h"

#include <sodium/crypto_generichash.h>
#include <sodium/crypto_verify_16.h>
#include <sodium/crypto_verify_32.h>

#include <bit>
#include <cstring>

#include "wire/codec.h"

namespace plasmid::wire {
namespace {

constexpr std::uint32_t kMagic = 0x4d534c50;  // "PLSM"

// This refusal must be understood by every version.
static_assert(static_cast<int>(Cause::kWrongVersion) == 5);

template <Plain T>
MutableBytes room_in(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

}  // namespace

Key key_from_secret(std::string_view secret) {
  Key key;
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const std::uint8_t*>(secret.data()),
                     secret.size(), nullptr, 0);
  return key;
}

Handshake Handshake::dial(const Keyring& keyring, const Address& self, const Address& peer,
                          Nonce nonce, Purpose purpose, std::uint32_t peer_term) {
  Handshake handshake(self, Step::kAnswer);
  handshake.key_ = keyring.keys.front();
  const std::uint8_t encrypts = keyring.encrypts ? 1 : 0;
  handshake.hello_ = {kMagic,
                      kProtocolVersion,
                      encrypts,
                      purpose,
                      self,
                      peer,
                      {},
                      {},
                      0,
                      std::bit_cast<decltype(Hello::cluster)>(keyring.cluster),
                      keyring.term,
                      peer_term,
                      {}};
  std::copy_n(nonce.begin(), handshake.hello_.nonce.size(), handshake.hello_.nonce.begin());
  handshake.set_source({});
  return handshake;
}

void Handshake::set_source(const Address& source) {
  std::ranges::copy(std::span(source.ip).last<4>(), hello_.source_ip_end.begin());
  hello_.source_port = source.port;
  std::copy_n(sign(Step::kHello).begin(), hello_.signature.size(), hello_.signature.begin());
  outbox_.clear();
  extend(outbox_, bytes_of(hello_));
}

Address Handshake::source() const {
  Address source = hello_.to.is_ipv4() || hello_.from == kVisitor ? hello_.to : hello_.from;
  std::ranges::copy(hello_.source_ip_end, std::span(source.ip).last<4>().begin());
  source.port = hello_.source_port;
  return source;
}

Handshake Handshake::accept(const Keyring& keyring, const Address& self, Nonce nonce,
                            Duration listened) {
  Handshake handshake(self, Step::kHello);
  handshake.keyring_ = &keyring;
  Answer& answer = handshake.answer_;
  answer.magic = kMagic;
  std::copy_n(nonce.begin(), answer.nonce.size(), answer.nonce.begin());
  answer.listened_ms = static_cast<std::uint32_t>(std::min<std::int64_t>(
      std::chrono::floor<std::chrono::milliseconds>(listened).count(), UINT32_MAX));
  return handshake;
}

// Covers the step as well, so that no signature can stand in for another, or for the key for TLS.
Signature Handshake::sign(Step step) const {
  struct Transcript {
    Hello hello;
    decltype(Answer::nonce) answer_nonce;
    std::uint32_t listened_ms;
    std::uint32_t step;
  } transcript{hello_, {}, 0, static_cast<std::uint32_t>(step)};
  if (step != Step::kHello) transcript.answer_nonce = answer_.nonce;
  if (step != Step::kHello && step != Step::kMask) transcript.listened_ms = answer_.listened_ms;
  static_assert(Plain<Transcript>);
  transcript.hello.signature = {};
  Signature signature;
  crypto_generichash(signature.data(), signature.size(),
                     reinterpret_cast<const std::uint8_t*>(&transcript), sizeof transcript,
                     key_.data(), key_.size());
  return signature;
}

std::uint32_t Handshake::mask() const {
  std::uint32_t mask = 0;
  std::memcpy(&mask, sign(Step::kMask).data(), sizeof mask);
  return mask;
}

Duration Handshake::listened() const {
  return std::chrono::milliseconds(answer_.listened_ms ^ mask());
}

bool Handshake::is_signed(Step step, const Signature& signature) const {
  return crypto_verify_32(sign(step).data(), signature.data()) == 0;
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
  if (!room().empty()) return;
  filled_ = 0;
  if (step_ == Step::kHello) {
    on_hello();
  } else if (step_ == Step::kAnswer) {
    on_answer();
  } else if (step_ == Step::kProof) {
    end(is_signed(Step::kProof, proof_) ? Cause::kNone : Cause::kWrongSecret);
  }
}

bool Handshake::find_key_of_hello() {
  return std::ranges::any_of(keyring_->keys, [this](const Key& key) {
    key_ = key;
    return crypto_verify_16(sign(Step::kHello).data(), hello_.signature.data()) == 0;
  });
}

Cause Handshake::check_hello() {
  if (hello_.version != kProtocolVersion) return Cause::kWrongVersion;
  if (!find_key_of_hello()) return Cause::kWrongSecret;
  if (encrypts() != keyring_->encrypts) return Cause::kWrongEncryption;
  if (purpose() == Purpose::kCatalog) return Cause::kNone;  // A catalog has no name.
  if (hello_.to != self_ || hello_.from == self_) return Cause::kWrongName;
  const auto cluster = std::bit_cast<std::uint64_t>(hello_.cluster);
  if (hello_.from == kVisitor && cluster == 0) return Cause::kNone;
  if (keyring_->cluster != 0 && cluster != keyring_->cluster) return Cause::kOtherCluster;
  if (keyring_->term == 0 || keyring_->term < hello_.to_term) return Cause::kNoMember;
  return Cause::kNone;
}

void Handshake::on_hello() {
  if (hello_.magic != kMagic) return end(Cause::kUnreachable);
  if (const Cause refusal = check_hello(); refusal != Cause::kNone) {
    extend(outbox_, bytes_of(Answer{kMagic, static_cast<std::uint32_t>(refusal), {}, 0, {}}));
    return end(refusal);
  }
  answer_.listened_ms ^= mask();
  answer_.signature = sign(Step::kAnswer);
  extend(outbox_, bytes_of(answer_));
  step_ = Step::kProof;
}

void Handshake::on_answer() {
  if (answer_.magic != kMagic) return end(Cause::kUnreachable);
  // A refusal is unsigned, so it is believed only as far as the wording of an error.
  for (const Cause refusal : {Cause::kWrongVersion, Cause::kWrongEncryption, Cause::kWrongName,
                              Cause::kOtherCluster, Cause::kNoMember}) {
    if (answer_.refusal == static_cast<std::uint32_t>(refusal)) return end(refusal);
  }
  if (answer_.refusal != 0 || !is_signed(Step::kAnswer, answer_.signature)) {
    return end(Cause::kWrongSecret);
  }
  extend(outbox_, bytes_of(sign(Step::kProof)));
  end(Cause::kNone);
}

void Handshake::end(Cause failure) {
  failure_ = failure;
  step_ = failure == Cause::kNone ? Step::kSucceeded : Step::kFailed;
}

}  // namespace plasmid::wire
