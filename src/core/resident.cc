#include "core/resident.h"

#include <utility>

#include "base/check.h"

namespace plasmid {
namespace {

template <class Handle>
void deliver(Buffer& messages, Handle handle) {
  const Buffer taken = std::exchange(messages, {});
  Bytes unread = taken;
  while (const auto message = wire::take_message(unread)) {
    check(handle(*message), "a node and its resident owner understand each other");
  }
}

}  // namespace

void Resident::flush(Worker& self, Time now) {
  deliver(heard_,
          [&](const wire::Message& message) { return directory_.on_message(message, now); });
  if (directory_.deadline() <= now) directory_.on_time(now);
  deliver(said_, [&](const wire::Message& message) { return self.on_message(message); });
}

}  // namespace plasmid
