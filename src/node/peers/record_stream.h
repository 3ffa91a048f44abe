// A byte stream on a non-blocking socket, in encrypted records:
//
//     length | its complement | ciphertext of that length | tag
//
// Each is a transport message of Noise, so one that was altered, replayed, dropped or reordered
// does not open. One thread may receive while another sends. See journal/encryption.md.
//
// Records pass through a buffer of the thread's, so that one system call moves many. Between calls
// a connection keeps only what its socket has refused, and the start of a record that has partly
// come.
#pragma once

#include <memory>

#include "os/tcp.h"
#include "secure/noise.h"

namespace plasmid {

class RecordStream {
 public:
  // Of plaintext. A slow peer shows that it has not stalled only by whole records.
  static constexpr std::size_t kLongest = 16 << 10;
  static constexpr std::size_t kOverhead = 4 + secure::kTagBytes;

  explicit RecordStream(secure::Session session) : session_(std::move(session)) {}

  // These two behave as os::receive_into() and os::send_from() do, with `payload` in `memory`.

  // Only authenticated bytes are counted, or left in `places`, which nobody may read during the
  // call. After a bad record, every call fails with EBADMSG.
  // Unless it `may_read`, it gives only what it hides.
  os::Received receive(int socket, std::span<const MutableBytes> places, bool may_read);
  // What was not sent must be offered again, unchanged.
  ssize_t send(int socket, Bytes head, std::span<const Extent> payload, Bytes memory);

  // There is input which has left the socket, and for which no poll would wake the reader.
  bool hides_input() const { return !opened_.empty() || has_record(); }

 private:
  bool has_record() const;
  bool open_record(secure::Cipher& cipher, MutableBytes place);
  ssize_t read_batch(int socket);
  ssize_t deliver(int socket, std::span<const MutableBytes> places, bool may_read);
  bool send_unsent(int socket);

  secure::Session session_;

  std::unique_ptr<std::byte[]> batch_;  // Borrowed from a thread, while input is hidden.
  Buffer partial_;
  Bytes opened_;           // Checked, and not yet delivered. In `batch_`.
  MutableBytes unopened_;  // In `batch_` if there is one, and otherwise in `partial_`.
  bool socket_has_more_ = false;
  bool has_failed_ = false;

  Buffer unsent_;
  std::size_t unsent_from_ = 0;
  std::size_t sealed_ = 0;  // Plaintext that has been sealed, and not yet reported as sent.
};

}  // namespace plasmid
