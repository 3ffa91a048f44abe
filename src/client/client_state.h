// What lies behind a Client. Its methods are spread over the files of this directory, by subject.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "client/names.h"
#include "client/session.h"
#include "plasmid/client.h"

namespace plasmid {

// A session ends with its node, and the client's next call opens another. A call takes the session
// once, so no request is ever repeated on a later one.
struct Client::State {
  State(std::shared_ptr<Session> first, const std::string& socket_path, bool reconnects);
  explicit State(std::shared_ptr<Session> borrowed);

  // For a call of several steps: a Client that uses only this session, and never closes it. If the
  // node restarts, the later steps fail, rather than build on what the earlier ones have lost.
  static Client pin(std::shared_ptr<Session> session);
  static Client pin(Client& client, const Wait& wait) { return pin(session_of(client, wait)); }
  static std::shared_ptr<Session> session_of(Client& client, const Wait& wait) {
    return client.state_->session(wait);
  }

  // While the node is away this is the session that has ended, whose calls fail and say why.
  std::shared_ptr<Session> session(const Wait& wait = {});
  // The same, without a try to connect.
  std::shared_ptr<Session> latest() const;
  const std::string& node() const { return *node_; }
  void close();

  std::atomic<std::uint64_t> unthrottled = 0;  // The backlog of the pushes since the last Throttle.

  Names names;

 private:
  std::shared_ptr<Session> reconnect(const std::shared_ptr<Session>& ended, Wait wait);

  const pid_t process_ = os::this_process();
  const std::string socket_path_;
  const bool is_borrowed_ = false;
  std::atomic<bool> reconnects_;
  std::atomic<Time> look_at_{};  // For the node's end.
  mutable std::mutex mutex_;     // Never held while anything is waited for.
  std::shared_ptr<Session> session_;
  std::set<std::string> node_names_;  // A caller may still have a reference to an earlier one.
  std::atomic<const std::string*> node_;
};

// The error of a whole request, for one of its objects.
inline tl::unexpected<Error> fail_for(const Ref& ref, const Error& error) {
  return fail(error.code, "object " + ref.id.to_string() + ": " + error.message);
}

inline Result<> check_count(std::size_t objects) {
  if (objects <= wire::kMostObjects) return {};
  return fail(
      ErrorCode::kInvalidArgument,
      "one call takes at most " + std::to_string(wire::kMostObjects) + " refs; split it up");
}

// A list's `lost` has handles for objects of which only the number is known. A read would make an
// entry of the wrong size under the object's id. No real object has this size and checksum.
inline Result<> check_readable(const Ref& ref) {
  if (!ref.is_of_job() || ref.size != 0 || ref.checksum != 0) return {};
  return fail_for(ref, {ErrorCode::kInvalidArgument,
                        "this handle from a list's `lost` can only be freed; if the object is "
                        "back, a new list has its ref"});
}

inline Result<> check_readable(std::span<const Ref> refs) {
  for (const Ref& ref : refs) {
    if (Result<> readable = check_readable(ref); !readable) return readable;
  }
  return check_count(refs.size());
}

}  // namespace plasmid
