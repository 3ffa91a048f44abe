#include "client/copies.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>

#include "client/call.h"
#include "client/client_state.h"

namespace plasmid {
namespace {

// Keeps the owner's work ahead of the links, without a task for each of millions of objects.
constexpr std::size_t kMostBatchesAsked = 4;

struct Batch {
  explicit Batch(Session& session) : call(session) {}

  Call call;
  std::vector<Result<Ref>*> objects;
};

class Copier {
 public:
  Copier(Session& session, std::uint32_t copies, Deadline& deadline)
      : session_(session), copies_(copies), deadline_(deadline) {}

  void run(std::span<Result<Ref>> made) {
    for_each_part(made, wire::kMostItems, [this](auto part) {
      if (asked_.size() == kMostBatchesAsked) settle_oldest();
      ask(part);
    });
    while (!asked_.empty()) settle_oldest();
    start_free(session_, owner_, failed_);
  }

 private:
  void ask(std::span<Result<Ref>> part) {
    std::vector<Result<Ref>*> objects;
    std::vector<std::uint64_t> numbers;
    for (Result<Ref>& object : part) {
      if (!object) continue;
      owner_ = object->id.owner;
      if (stopped_) {
        undo(object, *stopped_);
        continue;
      }
      objects.push_back(&object);
      numbers.push_back(object->id.number);
    }
    if (objects.empty()) return;
    Batch& batch = asked_.emplace_back(session_);
    batch.objects = std::move(objects);
    batch.call.send(wire::Replicate{{owner_, session_.address()}, 0, copies_}, numbers);
  }

  // What has cost one wait is not waited for again.
  void settle_oldest() {
    Batch& batch = asked_.front();
    const auto outcomes = batch.call.wait_for<wire::Done>(deadline_, batch.objects.size());
    if (!outcomes) stopped_ = outcomes.error();
    for (std::size_t i = 0; i < batch.objects.size(); ++i) {
      Result<Ref>& object = *batch.objects[i];
      if (!outcomes) {
        undo(object, fail_for(*object, outcomes.error()).value());
      } else if (const Failure& failure = (*outcomes)[i].failure) {
        Error error = describe(failure, object->id);
        error.message = fmt::format("cannot make {} copies: {}", copies_, error.message);
        if (failure.cause == Cause::kTooFewNodes || failure.cause == Cause::kNoRoom) {
          stopped_ = error;
        }
        undo(object, error);
      }
    }
    asked_.pop_front();
  }

  void undo(Result<Ref>& object, const Error& error) {
    failed_.push_back(object->id.number);
    object = fail(error);
  }

  Session& session_;
  std::uint32_t copies_;
  Deadline& deadline_;
  OwnerId owner_{};
  std::deque<Batch> asked_;
  std::vector<std::uint64_t> failed_;
  std::optional<Error> stopped_;
};

}  // namespace

Result<> check_copies(const Session& session, std::uint32_t copies) {
  if (copies == 1) return {};
  const std::vector<std::string> peers = session.peers();
  const std::size_t others = peers.size() - std::ranges::count(peers, session.node());
  const std::size_t most = std::min<std::size_t>(others + 1, wire::kMostCopies);
  if (copies >= 1 && copies <= most) return {};
  if (copies > 1 && others == 0) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("{} copies need other nodes, and {} knows none; start it with --peers",
                            copies, session.node()));
  }
  return fail(
      ErrorCode::kInvalidArgument,
      fmt::format("copies must be from 1 to {}, since the --peers of {} name {} other nodes", most,
                  session.node(), others));
}

void make_copies(Session& session, std::span<Result<Ref>> made, std::uint32_t copies,
                 Deadline& deadline) {
  if (copies > 1) Copier(session, copies, deadline).run(made);
}

void start_free(Session& session, OwnerId owner, std::span<const std::uint64_t> numbers) {
  for_each_part(numbers, wire::kMostItems, [&](auto part) {
    Call call(session);
    call.detach();
    call.send(wire::Free{{owner, session.address()}}, part);
  });
}

}  // namespace plasmid
