#include "client/quick_puts.h"

#include <algorithm>

#include "base/layout.h"
#include "client/object_writer.h"

namespace plasmid {
namespace {

// Beyond this the copying costs more than asking the node does, and other threads wait for it.
constexpr std::uint64_t kMostBytes = 64 * kKiB;
constexpr std::uint64_t kCallsInRun = 16;
constexpr std::uint64_t kGrowth = 4;

}  // namespace

bool QuickPuts::put(std::span<const Bytes> buffers, const PutOptions& options,
                    std::span<Ref> refs) {
  std::uint64_t bytes = 0;
  for (const Bytes buffer : buffers) bytes += Layout(buffer.size()).footprint();
  if (bytes == 0 || bytes > kMostBytes || options.copies != 1 || options.detached ||
      session_.is_inherited()) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  const std::optional<std::uint64_t> offset = claim(buffers.size(), bytes);
  if (!offset) return false;
  if (save(*offset, buffers, refs)) return true;
  writer_.reset();
  ask(0);  // For the node to take back what was claimed.
  return false;
}

// Nobody waits for an allotment. The put that asks for one goes the long way, behind the question.
std::optional<std::uint64_t> QuickPuts::claim(std::size_t objects, std::uint64_t bytes) {
  const Time now = os::now();
  if (now - run_.began > 2 * life_) run_ = {now};
  run_ = {run_.began, run_.calls + 1, run_.objects + objects, run_.bytes + bytes};
  if (is_asking_ && question_.is_settled()) take_answer();
  const auto offset = writer_ && now < expires_ ? writer_->claim(objects, bytes) : std::nullopt;
  if (offset) return offset;
  writer_.reset();
  if (!is_asking_ && run_.calls >= kCallsInRun) {
    ask(run_.bytes * std::min(kGrowth * run_.objects, wire::Ledger::kMostEntries) / run_.objects);
  }
  return std::nullopt;
}

// The owner records them first, so that it never takes one that is saved for freed.
bool QuickPuts::save(std::uint64_t offset, std::span<const Bytes> buffers, std::span<Ref> refs) {
  ObjectWriter writer(session_.memory());
  for (std::size_t i = 0; i < buffers.size(); ++i) {
    const std::uint64_t size = buffers[i].size();
    refs[i] = {
        .size = size, .checksum = writer.add(offset, buffers[i]), .home = session_.address()};
    offset += Layout(size).footprint();
  }
  if (!writer.finish() || !session_.is_connected()) return false;
  session_.issue(refs);
  if (writer_->seal(refs)) return true;
  for (const Ref& ref : refs) session_.abandon(std::span(&ref.id.number, 1));
  return false;
}

void QuickPuts::ask(std::uint64_t bytes) {
  run_ = {os::now()};
  expires_ = run_.began + life_;
  is_asking_ = true;
  question_.send(wire::Allot{0, bytes});
}

void QuickPuts::take_answer() {
  is_asking_ = false;
  const Wait already_here;
  Deadline deadline(already_here);
  const auto allotted = question_.wait_for<wire::Allotted>(deadline);
  if (allotted) writer_.emplace(session_.ledger(), allotted->room);
}

}  // namespace plasmid
