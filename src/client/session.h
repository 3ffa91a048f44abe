// One connection to the node, shared by a Client and by the views, drafts and pushes that it made.
//
// Callers write their requests themselves. Whoever reads hands replies to their calls and serves
// the owner's directory. That is the first caller to wait, so that its reply needs no second
// waking, and at all other times the session's own thread, so that a busy program never makes its
// objects unreadable.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "client/deadline.h"
#include "client/greeting.h"
#include "client/session_socket.h"
#include "client/store_memory.h"
#include "os/spinner.h"
#include "os/unix_socket.h"
#include "owner/directory.h"
#include "wire/inbox.h"
#include "wire/worker_messages.h"

namespace plasmid {

class Call;

class Session {
 public:
  static Result<std::shared_ptr<Session>> open(const std::string& socket_path, Deadline& deadline);
  Session(Greeting greeting, os::Mapping mapping, SessionSocket socket);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  const std::string& node() const { return greeting_.node; }
  std::vector<std::string> peers() const;
  const Address& address() const { return greeting_.welcome.self.node; }
  OwnerId resident() const { return greeting_.welcome.resident; }
  Duration timeout() const { return Duration(greeting_.welcome.timeout_ns); }
  std::uint64_t capacity() const { return greeting_.welcome.capacity; }
  bool must_confirm_pushes() const { return greeting_.welcome.must_confirm_pushes != 0; }
  std::uint64_t spill_bytes() const { return greeting_.welcome.spill_bytes; }
  StoreMemory& memory() { return memory_; }

  // A forked child has a copy of this object, with locks that nobody will release and no thread.
  // It must leave it alone; the calls here that change something check for that.
  bool is_inherited() const { return os::this_process() != process_; }

  Result<> check_usable();
  bool has_unsent();
  Error silence_error() const;

  // Fills in the ids and the owner of refs that are otherwise complete.
  void issue(std::span<Ref> refs);
  void abandon(std::span<const std::uint64_t> numbers);
  // Does so if this owner's node is all that holds them. The node has yet to hear of it.
  bool free_if_only_here(OwnerId owner, std::span<const std::uint64_t> numbers);

  // Takes over a pin that the node has given, until end_view().
  Result<Bytes> add_view(Extent extent);
  void end_view(std::uint64_t offset);

  void ask_for_audit(const wire::Audit& request);
  void close();

 private:
  friend class Call;

  // These REQUIRE the lock.
  Buffer& outbox();
  void send();
  bool send_some();
  bool is_clogged();
  void release_soon();
  void exchange();
  // Reads in the thread's stead, until `call` is settled or the time has come.
  void read_for(const Call& call, std::unique_lock<std::mutex>& lock, Deadline& deadline,
                Time until);
  bool can_read() const { return reader_ == nullptr && connected_ && !hung_up_; }
  void watch();
  void end(const Error& error);
  void hang_up_if_unused();
  bool on_message(const wire::Message& message);
  void unpin_all(const wire::Message& reply);

  void serve();
  bool read();
  void join_thread();

  Greeting greeting_;
  const pid_t process_ = os::this_process();
  StoreMemory memory_;
  SessionSocket socket_;

  mutable std::mutex mutex_;
  wire::Inbox inbox_{wire::kLargestWorkerMessage};
  os::SendQueue outbox_;
  Time stuck_since_ = kNever;            // While the socket takes nothing of the outbox.
  std::vector<std::uint64_t> unpinned_;  // Not told yet: they go in batches.
  Directory directory_;
  Map<wire::Tag, Call*> calls_;
  wire::Tag next_tag_ = 1;
  std::uint64_t reads_ = 0;       // Any growth is a sign of the node's life.
  const Call* reader_ = nullptr;  // Whose caller is reading, if any.
  bool reader_sleeps_ = false;
  std::condition_variable reader_left_;
  // A node that has to wake each of a crowd of workers serves them at a quarter of its rate. So
  // calls that it answers by itself spin for long enough for it to come round to them.
  os::Spinner spinner_{std::chrono::microseconds(250)};
  os::Spinner local_spinner_{std::chrono::microseconds(1500)};
  bool connected_ = true;
  bool hung_up_ = false;
  std::optional<Error> ended_;

  std::once_flag joined_;
  std::thread thread_;
};

}  // namespace plasmid
