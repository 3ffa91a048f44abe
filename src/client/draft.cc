// Writing an object in place.
#include "base/layout.h"
#include "client/client_state.h"
#include "client/copies.h"
#include "client/new_objects.h"
#include "client/object_writer.h"

namespace plasmid {

struct Draft::State {
  State(std::shared_ptr<Session> of, std::uint64_t object_size, const PutOptions& options)
      : session(std::move(of)),
        size(object_size),
        copies(options.copies),
        object(std::in_place, *session,
               std::vector<Ref>{{.size = size, .home = session->address()}}, options.detached) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() { discard(); }

  // The pages are mapped away before the node may give them to anyone else.
  void discard() {
    if (session->is_inherited()) {
      mapping.forget();
    } else {
      session->memory().end_draft(mapping, [] {});
    }
    object.reset();
  }

  std::shared_ptr<Session> session;
  std::uint64_t size;
  std::uint32_t copies;
  std::optional<NewObjects> object;
  os::Mapping mapping;
};

Draft::Draft(std::unique_ptr<State> state) : state_(std::move(state)) {}
Draft::Draft(Draft&&) noexcept = default;
Draft& Draft::operator=(Draft&&) noexcept = default;
Draft::~Draft() = default;

std::span<std::byte> Draft::buffer() const {
  const MutableBytes mapped = state_->mapping.bytes();
  return mapped.first(std::min(state_->size, mapped.size()));
}

void Draft::discard() { state_->discard(); }

Result<Ref> Draft::seal(const Wait& wait) {
  State& draft = *state_;
  if (!draft.object) {
    return fail(ErrorCode::kInvalidArgument, "this draft has already been sealed or discarded");
  }
  Ref& ref = draft.object->refs().front();
  const auto hash = [&] { ref.checksum = add_checksums(draft.mapping.bytes(), draft.size); };
  Result<Ref> saved =
      fail(ErrorCode::kNodeUnreachable,
           "the connection that made this draft has ended, or is another process's");
  if (!draft.session->is_inherited() && draft.session->memory().end_draft(draft.mapping, hash)) {
    Deadline deadline(wait);
    draft.object->seal();
    saved = std::move(draft.object->wait_until_saved(deadline).front());
    make_copies(*draft.session, std::span(&saved, 1), draft.copies, deadline);
  }
  draft.object.reset();
  return saved;
}

Result<Draft> Client::create(std::uint64_t size, const PutOptions& options) {
  if (auto possible = check_copies(*state_->session, options.copies); !possible)
    return fail(possible.error());
  auto draft = std::make_unique<Draft::State>(state_->session, size, options);
  NewObjects& object = draft->object.value();
  Deadline deadline(options.wait);
  object.ask_for_room(os::page_size());
  const auto offsets = object.wait_for_room(deadline);
  if (!offsets) return fail(offsets.error());
  const Extent pages{offsets->front().value, Layout(size).footprint()};
  return state_->session->memory().map_draft(pages, draft->mapping).map([&] {
    return Draft(std::move(draft));
  });
}

}  // namespace plasmid
