// One request to the node, and the wait for its reply.
#pragma once

#include <condition_variable>
#include <optional>

#include "client/session.h"

namespace plasmid {

// A copy of a message from the node, which outlasts the buffer that it was read into.
class Reply {
 public:
  explicit Reply(const wire::Message& message)
      : kind_(message.kind), body_(message.body.begin(), message.body.end()) {}

  wire::Message message() const { return {kind_, body_}; }

 private:
  std::uint32_t kind_;
  Buffer body_;
};

// Destroying a call that has had no reply cancels the request.
class Call {
 public:
  explicit Call(Session& session);
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call();

  // Gives `request` this call's tag. A call can send again once it has had its reply.
  template <class M, class... Items>
  void send(M request, const Items&... items) {
    if (session_.is_inherited()) return;
    const std::lock_guard lock(session_.mutex_);
    if (!begin()) return;
    request.tag = tag_;
    wire::append(session_.outbox(), request, items...);
    session_.send();
  }

  wire::Tag tag() const { return tag_; }
  bool is_settled() const;

  // The reply is valid until the call sends again or is destroyed. If the deadline passes first,
  // the request keeps running.
  Result<wire::Message> wait(Deadline& deadline);

  // For a reply of one kind that has no items.
  template <class M>
  Result<M> wait_for(Deadline& deadline) {
    const Result<wire::Message> message = wait(deadline);
    if (!message) return fail(message.error());
    if (const auto reply = message->as<M>()) return static_cast<const M&>(*reply);
    return misfit();
  }

  // For a reply of one kind, with an item for each of the request's.
  template <class M>
  Result<std::span<const typename M::Item>> wait_for(Deadline& deadline,
                                                     std::optional<std::size_t> items) {
    const Result<wire::Message> message = wait(deadline);
    if (!message) return fail(message.error());
    const auto reply = message->as<M>();
    if (reply && items.value_or(reply->items.size()) == reply->items.size()) return reply->items;
    return misfit();
  }

  // Undoes whatever the node holds under this tag.
  void cancel();
  // Lets the request run on after the call has been destroyed.
  void detach() { detached_ = true; }
  // A hint: the node needs nobody else to answer this, and next to no time.
  void mark_local() { is_local_ = true; }
  // The caller has taken over the pins of this reply.
  void keep_pins() { kept_pins_ = true; }

 private:
  friend class Session;

  static tl::unexpected<Error> misfit() {
    return fail(ErrorCode::kSystem, "the node's reply does not fit the request");
  }

  bool begin();
  void settle(Result<Reply> result);
  Result<> block(std::unique_lock<std::mutex>& lock, Deadline& deadline);
  void wait_for_reader(std::unique_lock<std::mutex>& lock, Deadline& deadline, Time until);
  void send_cancel();

  Session& session_;
  wire::Tag tag_ = 0;
  bool detached_ = false;
  bool is_local_ = false;
  bool kept_pins_ = false;
  std::optional<Result<Reply>> result_;
  std::vector<std::function<void()>> listeners_;  // Each Wait::ready that is still owed its call.
  // A forked child must not destroy one that a thread of its parent was waiting on.
  std::unique_ptr<std::condition_variable> settled_;
};

}  // namespace plasmid
