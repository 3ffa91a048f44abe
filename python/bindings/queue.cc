#include "bindings/queue.h"

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"

namespace plasmid::python {
namespace {

constexpr Duration kPatienceAtExit = std::chrono::seconds(10);

// Never freed, since daemon threads may still use it at exit.
Set<Queue*>& all_queues() {
  static auto* const queues = new Set<Queue*>;
  return *queues;
}

[[noreturn]] void raise_closed(const Client& client) {
  raise(
      {ErrorCode::kNodeUnreachable, fmt::format("this connection to {} is closed", client.node())});
}

}  // namespace

bool Queue::Progress::begin() {
  const std::lock_guard lock(mutex);
  has_begun = !is_given_up;
  return has_begun;
}

void Queue::Progress::end() {
  const std::lock_guard lock(mutex);
  if (is_given_up && undo) undo();
  has_ended = true;
  exit_delay.reset();
  ended.notify_all();
}

// True if the call will use its arguments no more.
bool Queue::Progress::give_up() {
  const std::lock_guard lock(mutex);
  if (!std::exchange(is_given_up, true) && has_ended && undo) undo();
  const bool is_running = has_begun && !has_ended;
  if (is_running && undo) exit_delay.emplace(kPatienceAtExit);
  return !is_running;
}

void Queue::Progress::wait_for_end() {
  std::unique_lock lock(mutex);
  ended.wait(lock, [this] { return has_ended || (is_given_up && !has_begun); });
}

Queue::Queue(nb::object store)
    : store_(std::move(store)),
      client_(client_of(store_)),
      completions_(unwrap(CompletionQueue::make())) {
  all_queues().insert(this);
}

Queue::~Queue() {
  all_queues().erase(this);
  if (is_inherited()) {
    std::ignore = entries_.release();
    return;
  }
  for (const auto& [number, entry] : *entries_) {
    if (!entry.is_left) entry.progress->give_up();
  }
  completions_.reset();
}

Queue::Number Queue::add(Entry entry, std::function<void(const Wait&)> call) {
  if (is_closed(store_)) raise_closed(client_);
  auto run = [progress = entry.progress, call = std::move(call)](const Wait& wait) {
    if (!progress->begin()) return;
    call(wait);
    progress->end();
  };
  const Number number = unwrap(completions_->start(std::move(run), entry.manner.work));
  entries_->emplace(number, std::move(entry));
  return number;
}

// An entry ends outside the table, since that can run finalizers which use this queue.
Queue::Entry Queue::extract(Number number) {
  Entry entry = std::move(entries_->at(number));
  entries_->erase(number);
  return entry;
}

std::vector<Queue::Number> Queue::take() {
  std::vector<Number> numbers = completions_->take();
  for (const Number number : numbers) {
    Entry* entry = find_in(*entries_, number);
    if (entry == nullptr) continue;
    entry->is_reported = true;
    if (entry->is_left) extract(number);
  }
  return numbers;
}

nb::object Queue::finish(Number number, const nb::object& scope) {
  const Entry* found = find_in(*entries_, number);
  if (found == nullptr || !found->is_reported) throw nb::value_error("no such call has ended");
  const Entry entry = extract(number);
  if (entry.progress->is_given_up) raise_closed(client_);
  return entry.convert(scope);
}

bool Queue::give_up(Number number) {
  Entry* entry = is_inherited() ? nullptr : find_in(*entries_, number);
  if (entry == nullptr) return true;
  entry->is_left = true;
  if (entry->progress->give_up()) {
    extract(number);
    return true;
  }
  completions_->cancel(number);
  return false;
}

void Queue::leave(Number number) {
  Entry* entry = is_inherited() ? nullptr : find_in(*entries_, number);
  if (entry == nullptr) return;
  if (entry->is_reported) return static_cast<void>(extract(number));
  entry->is_left = true;
  const std::lock_guard lock(entry->progress->mutex);
  if (!entry->progress->has_ended) entry->progress->exit_delay.emplace(kPatienceAtExit);
}

void Queue::undo_lasting_calls(const Client& client) {
  std::vector<std::shared_ptr<Progress>> running;
  for (Queue* queue : all_queues()) {
    if (&queue->client_ != &client) continue;
    for (const auto& [number, entry] : *queue->entries_) {
      if (entry.is_left && !entry.progress->is_given_up) running.push_back(entry.progress);
      if (!entry.manner.outlasts_connection || entry.progress->give_up()) continue;
      queue->completions_->cancel(number);
      running.push_back(entry.progress);
    }
  }
  const Unlocked unlocked;
  for (const auto& progress : running) progress->wait_for_end();
}

}  // namespace plasmid::python
