#include "requests/request.h"

#include "requests/store_full.h"
#include "requests/worker.h"

namespace plasmid {

Request::Request(Worker& worker, wire::Tag tag)
    : worker_(worker),
      context_(worker.tools().context),
      store_(worker.tools().store),
      admission_(worker.tools().admission),
      transfer_(worker.tools().transfer),
      tag_(tag) {}

void Request::reject(const Error& error) {
  wire::append(outbox(), wire::Rejected{tag_, static_cast<std::uint32_t>(error.code)},
               error.message);
  mark_answered();
}

void Request::reject_as_full(std::uint64_t needed) {
  ++context_.errors.refusals_for_room;
  reject(no_room(worker_.tools(), needed));
}

Buffer& Request::outbox() { return worker_.outbox(); }

void Request::mark_answered() {
  meter_.reset();
  on_answered();
  worker_.on_answered(tag_);
}

}  // namespace plasmid
