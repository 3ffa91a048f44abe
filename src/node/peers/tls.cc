#include "node/peers/tls.h"

#include <malloc.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "base/units.h"
#include "node/log.h"

namespace plasmid {
namespace {

constexpr const char* kCipherName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kCipherId{0x13, 0x01};
// The same for all, since the key already belongs to this one connection.
constexpr std::array<unsigned char, 7> kIdentity{'p', 'l', 'a', 's', 'm', 'i', 'd'};

constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// AES-GCM is safe for 2^24.5 records under one key (RFC 8446, section 5.5), which a link sends in
// five minutes, and OpenSSL does not change keys by itself.
constexpr std::uint64_t kRecordsUnderOneKey = 1 << 16;

std::string last_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  return reason != nullptr ? reason : "OpenSSL gives no reason";
}

// Cuts a frame into the plaintexts of records, so that small pieces share one.
class TlsRecords {
 public:
  TlsRecords(Bytes head, std::span<const Extent> payload, Bytes memory)
      : part_(head), payload_(payload), memory_(memory) {}

  bool is_used_up() const { return part_.empty() && payload_.empty(); }

  // Valid until this thread's next call.
  Bytes next() {
    thread_local std::array<std::byte, kRecordBytes> record;
    std::size_t size = 0;
    while (size < record.size() && !is_used_up()) {
      const Bytes taken = take(record.size() - size);
      if (taken.size() == record.size()) return taken;
      copy_bytes(taken, MutableBytes(record).subspan(size));
      size += taken.size();
    }
    return Bytes(record).first(size);
  }

 private:
  Bytes take(std::size_t most) {
    if (part_.empty()) {
      part_ = payload_.front().of(memory_);
      payload_ = payload_.subspan(1);
    }
    const Bytes taken = part_.first(std::min(most, part_.size()));
    part_ = part_.subspan(taken.size());
    return taken;
  }

  Bytes part_;
  std::span<const Extent> payload_;
  Bytes memory_;
};

}  // namespace

// OpenSSL takes a pre-shared key in the form of a session to resume.
struct TlsCallbacks {
  static SSL_SESSION* make_session(SSL* ssl) {
    const wire::Key& key = static_cast<const Tls*>(SSL_get_app_data(ssl))->key_;
    const SSL_CIPHER* cipher = SSL_CIPHER_find(ssl, kCipherId.data());
    SSL_SESSION* session = SSL_SESSION_new();
    if (session != nullptr && cipher != nullptr &&
        SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
        SSL_SESSION_set_cipher(session, cipher) == 1 &&
        SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1) {
      return session;
    }
    SSL_SESSION_free(session);
    return nullptr;
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                       std::size_t* length, SSL_SESSION** session) {
    *identity = kIdentity.data();
    *length = kIdentity.size();
    *session = make_session(ssl);
    return *session != nullptr ? 1 : 0;
  }

  static int find_key(SSL* ssl, const unsigned char* /*identity*/, std::size_t /*length*/,
                      SSL_SESSION** session) {
    *session = make_session(ssl);
    return *session != nullptr ? 1 : 0;
  }
};

namespace {

// For each record OpenSSL allocates a buffer and a few words, and all threads share one heap with
// one lock. So each thread keeps the last that it freed of either size.
class RecordBuffers {
 public:
  // False if OpenSSL has allocated already, which costs only time.
  static bool install() { return CRYPTO_set_mem_functions(allocate, reallocate, release) == 1; }

 private:
  static constexpr std::size_t kLarge = kRecordBytes + (2 * kKiB);
  static constexpr std::size_t kSmall = 56;

  struct Kept {
    ~Kept() {
      has_thread_ended = true;
      std::free(large);
      std::free(small);
    }
    void* large;
    void* small;
  };
  static inline thread_local Kept kept{};
  // OpenSSL frees a thread's state after the thread's destructors have run.
  static inline thread_local bool has_thread_ended = false;

  static void* take(void*& slot, std::size_t size) {
    return slot != nullptr ? std::exchange(slot, nullptr) : std::malloc(size);
  }
  static void* allocate(std::size_t size, const char* /*file*/, int /*line*/) {
    if (has_thread_ended) return std::malloc(size);
    if (size <= kSmall) return take(kept.small, kSmall);
    return size > kRecordBytes && size <= kLarge ? take(kept.large, kLarge) : std::malloc(size);
  }
  static void* reallocate(void* memory, std::size_t size, const char* /*file*/, int /*line*/) {
    return std::realloc(memory, size);
  }
  static void release(void* memory, const char* /*file*/, int /*line*/) {
    const std::size_t size = has_thread_ended ? 0 : malloc_usable_size(memory);
    if (size == kSmall) std::swap(memory, kept.small);
    if (size / kKiB == kLarge / kKiB) std::swap(memory, kept.large);
    std::free(memory);
  }
};

SSL_CTX* new_context() {
  std::ignore = RecordBuffers::install();
  return SSL_CTX_new(TLS_method());
}

bool configure(SSL_CTX* context) {
  SSL_CTX_set_psk_use_session_callback(context, TlsCallbacks::offer_key);
  SSL_CTX_set_psk_find_session_callback(context, TlsCallbacks::find_key);
  SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);  // The key proves who the client is.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ALLOW_NO_DHE_KEX | SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // Frames say where they end, so a connection that is cut short is just a broken one.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_IGNORE_UNEXPECTED_EOF);
  // Only a connection that is in the middle of a record holds a buffer.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_read_ahead(context, 1);
  return SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, kCipherName) == 1 &&
         SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
         SSL_CTX_set_num_tickets(context, 0) == 1 && SSL_CTX_set_max_early_data(context, 0) == 1;
}

// Null if it cannot be made. A node without --encrypt never asks, and so never sets OpenSSL up.
SSL_CTX* shared_context() {
  using Context = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;
  static const Context context(new_context(), SSL_CTX_free);
  static const bool is_configured = context && configure(context.get());
  return is_configured ? context.get() : nullptr;
}

}  // namespace

void Tls::FreeSsl::operator()(SSL* ssl) const { SSL_free(ssl); }

Result<> Tls::check_available() {
  if (shared_context() != nullptr && can_shake_hands()) return {};
  return fail(ErrorCode::kSystem,
              "cannot set up TLS 1.3 for --encrypt; this machine's openssl.cnf, or the file in "
              "OPENSSL_CONF, must allow AES-128 and X25519, as security levels up to 3 do: " +
                  last_openssl_error());
}

// A machine's policy may forbid what configure() was allowed to set. Only a handshake shows that.
bool Tls::can_shake_hands() {
  const Tls client(Role::kClient, {}, -1);
  const Tls server(Role::kServer, {}, -1);
  BIO* one = nullptr;
  BIO* other = nullptr;
  if (!client.ssl_ || !server.ssl_ || BIO_new_bio_pair(&one, 0, &other, 0) != 1) return false;
  SSL_set_bio(client.ssl_.get(), one, one);
  SSL_set_bio(server.ssl_.get(), other, other);
  for (const Tls* end : {&client, &server, &client, &server}) {
    ERR_clear_error();
    const int error = SSL_get_error(end->ssl_.get(), SSL_do_handshake(end->ssl_.get()));
    if (error != SSL_ERROR_NONE && error != SSL_ERROR_WANT_READ) return false;
  }
  return SSL_is_init_finished(server.ssl_.get()) == 1;
}

Tls::Tls(Role role, const wire::Key& key, int socket)
    : key_(key), socket_(socket), ssl_(SSL_new(shared_context())) {
  BIO* bio = ssl_ ? socket_.make_bio() : nullptr;
  if (bio != nullptr) SSL_set_bio(ssl_.get(), bio, bio);
  if (bio == nullptr || SSL_set_app_data(ssl_.get(), this) != 1) {
    ssl_.reset();
  } else if (role == Role::kClient) {
    // No certificate is trusted, so a server that shows one instead of the key is refused.
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

// Gives the errno for a call that returned `result`: EAGAIN if it may be tried again, ESHUTDOWN if
// the peer has closed the connection, ECONNRESET if it broke, and EBADMSG if TLS rejected it.
int Tls::note_failure(int result) {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return EAGAIN;
  if (error == SSL_ERROR_ZERO_RETURN) return ESHUTDOWN;
  if (error != SSL_ERROR_SSL) return ECONNRESET;
  log::warn("tls_failed", "the traffic was damaged or tampered with, so the connection is closed",
            {{"host", os::remote_host_name(socket_.get())}, {"error", last_openssl_error()}});
  return EBADMSG;
}

// A new socket has room for the few hundred bytes that this writes, so only reads ever wait.
Tls::Progress Tls::shake_hands() {
  if (!ssl_) return Progress::kFailed;
  ERR_clear_error();
  const int result = socket_.add_to_batch([this] { return SSL_do_handshake(ssl_.get()); });
  const bool is_sent = socket_.flush();
  if (result == 1)
    return is_sent && SSL_session_reused(ssl_.get()) == 1 ? Progress::kDone : Progress::kFailed;
  const bool waits = note_failure(result) == EAGAIN && SSL_want_read(ssl_.get());
  return waits && is_sent ? Progress::kWaiting : Progress::kFailed;
}

os::Received Tls::receive(std::span<const MutableBytes> places) {
  ERR_clear_error();
  const os::Received received = decrypt_into(places);
  socket_.end_reading();
  return received;
}

// Records are longer than their plaintext. So all that is read ahead gets decrypted here, if it and
// what OpenSSL's own buffer holds are together no more than the room that is left.
os::Received Tls::decrypt_into(std::span<const MutableBytes> places) {
  constexpr std::size_t kInOpenSsl = kRecordBytes + (2 * kKiB);
  std::size_t room = 0;
  for (const MutableBytes place : places) room += place.size();
  ssize_t total = 0;
  for (MutableBytes place : places) {
    for (ssize_t count = 0; !place.empty(); place = place.subspan(count)) {
      socket_.allow_read_ahead(room - std::min(room, kInOpenSsl));
      count = decrypt(place);
      if (count < 0) {
        // The end of a connection stays readable, so what came before it can be reported first.
        const bool is_failure = errno == EBADMSG || (total == 0 && errno != ESHUTDOWN);
        return {is_failure ? -1 : total, false};
      }
      total += count;
      room -= count;
    }
  }
  return {total, true};
}

// Gives -1 and an errno on failure.
ssize_t Tls::decrypt(MutableBytes place) {
  const std::lock_guard lock(lock_);
  std::size_t count = 0;
  if (SSL_read_ex(ssl_.get(), place.data(), place.size(), &count) == 1)
    return static_cast<ssize_t>(count);
  errno = note_failure(0);
  return -1;
}

// A batch counts as sent only once the socket has taken all of it.
ssize_t Tls::send(Bytes head, std::span<const Extent> payload, Bytes memory) {
  if (!socket_.flush()) return -1;
  if (batched_ > 0) return static_cast<ssize_t>(std::exchange(batched_, 0));
  ERR_clear_error();
  bool is_sound = true;
  TlsRecords records(head, payload, memory);
  while (is_sound && !records.is_used_up() && batched_ < TlsSocket::kBatchBytes) {
    const Bytes record = records.next();
    batched_ += record.size();
    const std::lock_guard lock(lock_);
    is_sound = socket_.add_to_batch([&] { return encrypt(record); });
  }
  const bool is_sent = socket_.flush();
  if (!is_sound) errno = ECONNRESET;
  return is_sound && is_sent ? static_cast<ssize_t>(std::exchange(batched_, 0)) : -1;
}

// Also changes the sending key when that is due.
bool Tls::encrypt(Bytes record) {
  std::size_t count = 0;
  if (SSL_write_ex(ssl_.get(), record.data(), record.size(), &count) != 1) return false;
  if (++records_under_key_ < kRecordsUnderOneKey) return true;
  records_under_key_ = 0;
  return SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1 &&
         SSL_do_handshake(ssl_.get()) == 1;
}

bool Tls::hides_input() {
  const std::lock_guard lock(lock_);
  return SSL_has_pending(ssl_.get()) == 1 && !os::is_readable(socket_.get());
}

}  // namespace plasmid
