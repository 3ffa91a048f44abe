#include "client/get/stream_call.h"

#include <algorithm>

#include "base/check.h"
#include "base/layout.h"
#include "client/client_state.h"

namespace plasmid {

bool Session::on_recall() {
  if (ended_) return true;
  for (StreamCall* stream : streams_) stream->give_back();
  release_soon();  // Views that a fork has lent are released by the session's thread.
  return true;
}

StreamCall::StreamCall(const std::shared_ptr<Session>& session, std::span<const Ref> refs)
    : Call(*session), shared_(session), refs_(refs) {
  if (const auto lock = lock_unless_inherited()) session_.streams_.insert(this);
}

// A stream lasts on the node until it is cancelled, even when no request is open.
StreamCall::~StreamCall() {
  if (const auto lock = lock_unless_inherited()) session_.streams_.erase(this);
  if (tag() != 0) cancel();
  for (const Kept& view : kept_) session_.end_view(view.offset);
}

std::unique_lock<std::mutex> StreamCall::lock_unless_inherited() const {
  return session_.is_inherited() ? std::unique_lock<std::mutex>()
                                 : std::unique_lock(session_.mutex_);
}

std::vector<StreamCall::Arrived> StreamCall::keep_views(
    std::span<const wire::IndexedOutcome> items) {
  std::vector<Arrived> failed;
  const std::lock_guard lock(session_.mutex_);
  const bool are_recalled = std::exchange(kept_pins_, true);
  session_.memory_.expect_views(items.size());
  std::vector<Kept> views;
  for (const auto& [index, outcome] : items) {
    check(index < refs_.size(), "a stream is given only its own objects");
    const Ref& ref = refs_[index];
    if (outcome.failure) {
      failed.push_back({ref, fail(describe(outcome.failure, ref.id))});
    } else if (are_recalled) {
      continue;
    } else if (const Result<Bytes> stored =
                   session_.ended_ ? fail(*session_.ended_)
                                   : session_.memory_.add_view(
                                         {outcome.value, Layout(ref.size).stored_size()})) {
      views.push_back({index, outcome.value, *stored});
    } else {
      session_.unpinned_.push_back(outcome.value);
      session_.release_soon();
      failed.push_back({ref, fail_for(ref, stored.error())});
    }
  }
  kept_.insert(kept_.begin(), views.rbegin(), views.rend());
  return failed;
}

std::optional<StreamCall::Arrived> StreamCall::take_view() {
  const auto lock = lock_unless_inherited();
  if (kept_.empty()) return std::nullopt;
  const Ref& ref = refs_[kept_.back().index];
  auto view =
      std::make_unique<View::State>(shared_, kept_.back().offset, kept_.back().stored, ref.size);
  kept_.pop_back();
  return Arrived{ref, std::move(view)};
}

std::size_t StreamCall::views_at_hand() const {
  const auto lock = lock_unless_inherited();
  return kept_.size();
}

void StreamCall::give_back() {
  std::vector<std::uint64_t> indexes;
  while (!kept_.empty()) {
    // It leaves the list first, or a child that is forked now would end the view again.
    const Kept view = kept_.back();
    kept_.pop_back();
    session_.memory_.remove_view(view.offset);
    indexes.push_back(view.index);
  }
  const auto reply =
      result_ && *result_ ? (*result_)->message().as<wire::Streamed>() : std::nullopt;
  if (reply && !std::exchange(kept_pins_, true)) {
    for (const auto& [index, outcome] : reply->items) {
      if (outcome.failure) continue;
      session_.unpinned_.push_back(outcome.value);
      indexes.push_back(index);
    }
  }
  if (!indexes.empty()) wire::append(session_.outbox(), wire::Return{tag_}, indexes);
}

}  // namespace plasmid
