#include "jobs/answer_queue.h"

#include <algorithm>

namespace plasmid::jobs {
namespace {

constexpr std::size_t kBytesOfAnswer = wire::kMostRefsInPage * sizeof(Ref);
constexpr std::size_t kAnswersForPeer = 4;
constexpr std::size_t kMostServed = 64;
constexpr std::size_t kAlwaysServed = 2;
constexpr std::size_t kMostWaitingOfPeer = 1024;
constexpr std::size_t kAlwaysWaitingOfPeer = 4;
constexpr Duration kBetweenLooksAtLinks = std::chrono::microseconds(500);

struct LongQuestion {
  wire::Tag tag;
  bool is_repeated;  // For as long as it has no answer.
};

std::optional<LongQuestion> long_question_in(const wire::Message& message) {
  if (const auto ask = message.as<wire::AskRefs>()) return {{ask->tag, true}};
  if (const auto ask = message.as<wire::AskCensus>()) return {{ask->tag, false}};
  const auto locate = message.as<wire::Locate>();
  if (!locate || locate->items.size() <= QuestionLines::kMostInShortLocate) return std::nullopt;
  return {{locate->tag, locate->route.kind == RefKind::kOfJob}};
}

}  // namespace

bool AnswerQueue::holds_back(PeerId link, const wire::Message& message) {
  const std::optional<LongQuestion> question = long_question_in(message);
  if (!question || is_answering_ || link == kSelf || is_probe_link(link)) return false;
  if (turns_.empty() && take_room_for_answer(link)) return false;
  const auto [entry, is_new] = waiting_.try_emplace(link);
  if (is_new) turns_.push_back(link);
  std::deque<Question>& waiting = entry->second;
  auto place = std::ranges::find(waiting, question->tag, &Question::tag);
  if (place == waiting.end()) {
    const bool fits = waiting.size() < kAlwaysWaitingOfPeer ||
                      (waiting.size() < kMostWaitingOfPeer &&
                       cluster_.tools.heap.take(message.body.size(), HeapBudget::Use::kOptional));
    // An owner's port has a bound of its own, and tells those that it turns away.
    if (!fits) return question->is_repeated;
    place = waiting.insert(place, {question->tag, {}});
  }
  place->encoded.clear();
  wire::append(place->encoded, message);
  return true;
}

bool AnswerQueue::take_room_for_answer(PeerId peer) {
  const Served* known = find_in(served_, peer);
  const std::size_t unsent = cluster_.peers.links().backlog_of(peer) +
                             (known != nullptr ? known->unmade * kBytesOfAnswer : 0);
  if (unsent >= kAnswersForPeer * kBytesOfAnswer) return false;
  if (known == nullptr && served_.size() >= kMostServed) return false;
  const bool is_sure = known != nullptr ? unsent == 0 : served_.size() < kAlwaysServed;
  if (!is_sure && !cluster_.tools.heap.take(2 * kBytesOfAnswer, HeapBudget::Use::kOptional))
    return false;
  Served& served = served_[peer];
  served = {cluster_.context.now, served.unmade + 1};
  return true;
}

// A peer that has stalled keeps its answers, but not its place.
void AnswerQueue::forget_the_served() {
  const Time stalled = cluster_.context.now - cluster_.context.length_of(1);
  boost::unordered::erase_if(served_, [&](auto& entry) {
    if (std::exchange(entry.second.unmade, 0) > 0) return false;
    return entry.second.at < stalled || cluster_.peers.links().backlog_of(entry.first) == 0;
  });
}

void AnswerQueue::on_reset(PeerId peer) {
  if (waiting_.erase(peer) > 0) std::erase(turns_, peer);
}

// A peer that cannot be served keeps its place in the order.
void AnswerQueue::begin_round() {
  if (!served_.empty()) forget_the_served();
  look_at_ = cluster_.context.now + kBetweenLooksAtLinks;
  std::vector<PeerId> again;
  is_answering_ = true;
  std::erase_if(turns_, [&](PeerId peer) {
    if (served_.size() >= kMostServed || !take_room_for_answer(peer)) return false;
    std::deque<Question>& waiting = waiting_.at(peer);
    do {
      Bytes encoded = waiting.front().encoded;
      answer_(peer, wire::take_message(encoded).value());
      waiting.pop_front();
    } while (!waiting.empty() && take_room_for_answer(peer));
    waiting.empty() ? void(waiting_.erase(peer)) : again.push_back(peer);
    return true;
  });
  is_answering_ = false;
  turns_.insert(turns_.end(), again.begin(), again.end());
}

}  // namespace plasmid::jobs
