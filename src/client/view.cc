#include "client/view.h"

#include "base/layout.h"
#include "client/client_state.h"

namespace plasmid {

// Not under the caller's timeout, which may be zero: a node that lives answers at once.
Result<os::Fd> View::State::open_file() const {
  const Wait no_limit;
  Deadline deadline(no_limit);
  return session->open_file({.offset = offset}, deadline);
}

Result<os::Mapping> View::State::map_file(std::uint64_t length, os::Mapping::Access access) const {
  return open_file().and_then(
      [&](const os::Fd& opened) { return os::Mapping::map(opened.get(), {0, length}, access); });
}

// A file's bytes are not in the store's pages. It is mapped with a copy of its list of checksums.
Result<> View::State::turn_to_file() {
  if (size == 0) return {};
  auto mapping = map_file(stored.size(), os::Mapping::Access::kRead);
  if (!mapping) return fail(mapping.error());
  const std::uint64_t list_at = std::min(round_up(size, kPage), stored.size());
  mapping->put_copy(list_at, stored.subspan(list_at));
  file = std::make_unique<os::Mapping>(std::move(*mapping));
  stored = file->bytes().first(stored.size());
  return {};
}

View::View(std::unique_ptr<State> state) : state_(std::move(state)) {}
View::View(View&&) noexcept = default;
View& View::operator=(View&&) noexcept = default;
View::~View() = default;

Bytes View::bytes() const { return state_->stored.first(state_->size); }

Result<MutableBytes> View::copy_on_write() {
  State& view = *state_;
  if (view.writable.size() == view.size) return view.writable;
  if (auto usable = view.session->check_usable(); !usable) return fail(usable.error());
  if (view.file) {
    return view.map_file(view.size, os::Mapping::Access::kCopyOnWrite).map([&](os::Mapping pages) {
      view.own_pages = std::move(pages);
      return view.writable = view.own_pages.bytes().first(view.size);
    });
  }
  return view.session->memory()
      .map_copy_on_write({view.offset, view.size}, view.own_pages)
      .map([&](MutableBytes bytes) { return view.writable = bytes; });
}

Pinned take_pin(const std::shared_ptr<Session>& session, const Ref& ref,
                const wire::Outcome& outcome) {
  if (outcome.failure) return fail(describe(outcome.failure, ref.id));
  const auto stored = session->add_view({outcome.value, Layout(ref.size).stored_size()});
  if (!stored) return fail_for(ref, stored.error());
  auto view = std::make_unique<View::State>(session, outcome.value, *stored, ref.size);
  if (const auto mapped = ref.is_file() ? view->turn_to_file() : Result<>(); !mapped) {
    return fail_for(ref, mapped.error());
  }
  return view;
}

}  // namespace plasmid
