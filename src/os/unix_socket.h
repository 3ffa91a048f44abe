// The socket between a worker and its node. All are non-blocking.
#pragma once

#include <sys/socket.h>

#include <array>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/hatch.h"
#include "base/time.h"
#include "os/fd.h"

namespace plasmid::os {

// Empty, with errno, if nothing listens there.
Fd connect_unix(const std::string& path);

// A name that no other process in this network namespace can have until the descriptor is closed.
Fd claim_name(const std::string& name);

// The file of a listening socket, which is removed with it.
class SocketFile {
 public:
  // Fails if the path cannot be used. A socket that a killed node left there is no obstacle.
  static Result<> check_path(const std::string& path, const std::string& group);
  // The part of that which depends on the path alone.
  static Result<> check_length(const std::string& path);

  explicit SocketFile(std::string path) : path_(std::move(path)) {}
  SocketFile(const SocketFile&) = delete;
  SocketFile& operator=(const SocketFile&) = delete;
  ~SocketFile() { remove(); }

  // Open to this user, and to `group` unless that is empty. The file appears only when the socket
  // takes connections. Those who connect can read `patience`, unless the path is nearly too long.
  Result<Fd> listen(const std::string& group, Duration patience);
  // Leaves the path alone if it has become another socket's.
  void remove();

 private:
  std::string path_;
  std::optional<std::pair<dev_t, ino_t>> created_;
};

// What the other end gave SocketFile::listen(), rounded up to seconds, or zero. The kernel tells it
// even while that process is frozen.
Duration patience_asked_by_peer(int socket);

ucred credentials_of(int socket);
bool peer_is_in_group(int socket, gid_t group);
std::optional<gid_t> find_group(const std::string& name);

// Upper bounds on what has arrived, and on what can be sent while the other end reads nothing.
std::size_t unread_bytes(int socket);
std::size_t most_buffered_bytes(int socket);

// As send() and recv(), with a descriptor beside the first byte.
ssize_t send_with_fd(int socket, Bytes bytes, int fd);
ssize_t receive_with_fd(int socket, MutableBytes room, Fd& fd);

// For Hatch::kBoth. Neither side can shrink it under the other.
Fd make_page_for_hatches();

// Bytes that wait for a socket to take them, or for the hatch beside it.
class SendQueue {
 public:
  void set_hatch(const Hatch& hatch) { hatch_ = hatch; }

  Buffer& buffer() { return buffer_; }
  std::size_t size() const { return buffer_.size() - sent_; }

  // Sends what the socket takes now. False if it is broken.
  bool send(int socket);

 private:
  Buffer buffer_;
  std::size_t sent_ = 0;
  Hatch hatch_;
};

}  // namespace plasmid::os
