#include "client/view.h"

#include "base/layout.h"
#include "client/client_state.h"

namespace plasmid {

View::View(std::unique_ptr<State> state) : state_(std::move(state)) {}
View::View(View&&) noexcept = default;
View& View::operator=(View&&) noexcept = default;
View::~View() = default;

Bytes View::bytes() const { return state_->stored.first(state_->size); }

Result<MutableBytes> View::copy_on_write() {
  State& view = *state_;
  if (view.writable.size() == view.size) return view.writable;
  if (auto usable = view.session->check_usable(); !usable) return fail(usable.error());
  return view.session->memory()
      .map_copy_on_write({view.offset, view.size}, view.own_pages)
      .map([&](MutableBytes bytes) { return view.writable = bytes; });
}

Pinned take_pin(const std::shared_ptr<Session>& session, const Ref& ref,
                const wire::Outcome& outcome) {
  if (outcome.failure) return fail(describe(outcome.failure, ref.id));
  const auto stored = session->add_view({outcome.value, Layout(ref.size).stored_size()});
  if (!stored) return fail_for(ref, stored.error());
  return std::make_unique<View::State>(session, outcome.value, *stored, ref.size);
}

}  // namespace plasmid
