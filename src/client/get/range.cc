// The get of some of an object's bytes.
#include <fmt/core.h>

#include "client/client_state.h"
#include "client/get/getter.h"

namespace plasmid {
namespace {

Pinned finish_get(Getter& getter, BlockRange blocks, Deadline& deadline) {
  getter.check_only(blocks);
  return std::move(getter.take(getter.wait(deadline)).front());
}

// The pin is of the whole object, or of only its blocks. `range` becomes relative to it.
Pinned pin_range(const std::shared_ptr<Session>& session, const Ref& ref, Extent& range,
                 bool verify, Deadline& deadline) {
  const Layout layout(ref.size);
  const BlockRange blocks = BlockRange::covering(layout, range);
  if (!blocks.is_all_of(layout)) {
    Call watch(*session);
    watch.mark_unhurried();
    watch.send(wire::Verify{}, std::span(&ref, 1));
    Call call(*session);
    call.throttle();
    if (ref.home == session->address()) call.mark_local();
    call.send(wire::GetRange{0, watch.tag(), blocks}, std::span(&ref, 1));
    auto got = call.wait_for<wire::Got>(deadline, std::nullopt);
    if (got && got->empty()) {
      call.send(wire::Get{.verify = watch.tag()}, std::span(&ref, 1));
      got = call.wait_for<wire::Got>(deadline, 1);
    }
    if (!got && got.error().code == ErrorCode::kStoreFull) {
      Pinned copy = SpilledCopy(session, ref, watch.tag()).wait(deadline);
      if (!copy || *copy != nullptr) return copy;
    }
    if (!got) return fail_for(ref, got.error());
    call.keep_pins();
    const wire::Outcome& outcome = got->front();
    if ((outcome.value & wire::Got::kOnlyBlocks) != 0) {
      range.offset -= blocks.bytes(layout).offset;
      const std::uint64_t room = blocks.room(layout, (outcome.value & wire::Got::kWithList) != 0);
      return take_pin(session, {.id = ref.id, .size = room}, outcome);
    }
    if (!verify) return take_pin(session, ref, outcome);
    Getter getter(session, ref, take_pin(session, ref, outcome), watch.tag());
    return finish_get(getter, blocks, deadline);
  }
  Getter getter(session, std::span(&ref, 1), verify);
  return finish_get(getter, blocks, deadline);
}

}  // namespace

Result<View> Client::get_range(const Ref& ref, const ByteRange& range, const GetOptions& options) {
  const std::uint64_t size = std::min(ref.size, Layout::kLargestObject);
  if (range.offset > size || range.length.value_or(0) > size - range.offset) {
    const std::string length = range.length ? fmt::format(" with length {}", *range.length) : "";
    return fail_for(ref, {ErrorCode::kInvalidArgument,
                          fmt::format("offset {}{} goes past its end: it has {} bytes",
                                      range.offset, length, size)});
  }
  Extent bytes{range.offset, range.length.value_or(size - range.offset)};
  Deadline deadline(options.wait);
  Pinned pinned = pin_range(state_->session, ref, bytes, options.verify, deadline);
  if (!pinned) return fail(pinned.error());
  (*pinned)->start = bytes.offset;
  (*pinned)->size = bytes.length;
  return View(std::move(*pinned));
}

}  // namespace plasmid
