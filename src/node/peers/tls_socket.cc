#include "node/peers/tls_socket.h"

#include <openssl/bio.h>
#include <sys/socket.h>

#include <array>
#include <memory>

#include "os/tcp.h"

namespace plasmid {
namespace {

thread_local Buffer batch_to_send;

}  // namespace

struct TlsSocketCallbacks {
  static TlsSocket& of(BIO* bio) { return *static_cast<TlsSocket*>(BIO_get_data(bio)); }

  static int read(BIO* bio, char* place, int size) {
    BIO_clear_retry_flags(bio);
    const ssize_t count = of(bio).read(std::as_writable_bytes(std::span(place, size)));
    if (count < 0 && os::would_block()) BIO_set_retry_read(bio);
    return static_cast<int>(count);
  }

  static int write(BIO* bio, const char* bytes, int size) {
    if (of(bio).is_adding_) extend(batch_to_send, std::as_bytes(std::span(bytes, size)));
    return size;
  }

  static long control(BIO* bio, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH || (command == BIO_CTRL_EOF && of(bio).has_ended_) ? 1 : 0;
  }
};

BIO* TlsSocket::make_bio() {
  using Method = std::unique_ptr<BIO_METHOD, decltype(&BIO_meth_free)>;
  static const Method method(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "batches"), BIO_meth_free);
  static const bool is_set_up = method &&
                                BIO_meth_set_read(method.get(), TlsSocketCallbacks::read) == 1 &&
                                BIO_meth_set_write(method.get(), TlsSocketCallbacks::write) == 1 &&
                                BIO_meth_set_ctrl(method.get(), TlsSocketCallbacks::control) == 1;
  BIO* bio = is_set_up ? BIO_new(method.get()) : nullptr;
  if (bio == nullptr) return nullptr;
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  return bio;
}

ssize_t TlsSocket::read(MutableBytes place) {
  if (has_read_ahead()) {
    const Bytes taken = ahead_.first(std::min(place.size(), ahead_.size()));
    copy_bytes(taken, place);
    ahead_ = ahead_.subspan(taken.size());
    return std::ssize(taken);
  }
  thread_local Buffer batch;
  if (batch.size() < read_ahead_) batch.resize(kBatchBytes);
  const std::array places{place, MutableBytes(batch).first(read_ahead_)};
  const ssize_t count = os::receive_into(socket_, places).count;
  has_ended_ = count == 0;
  if (count > std::ssize(place)) ahead_ = Bytes(batch).first(count - place.size());
  return std::min(count, std::ssize(place));
}

bool TlsSocket::flush() {
  const Buffer& written = unsent_.empty() ? batch_to_send : unsent_;
  if (written.empty()) return true;
  const ssize_t count = send(socket_, written.data(), written.size(), MSG_NOSIGNAL);
  const int error = count < 0 ? errno : EAGAIN;
  unsent_ = Buffer(written.begin() + std::max<ssize_t>(count, 0), written.end());
  batch_to_send.clear();
  errno = error;
  return unsent_.empty();
}

}  // namespace plasmid
