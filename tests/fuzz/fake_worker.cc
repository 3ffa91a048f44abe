#include "fake_worker.h"

#include "base/bytes.h"
#include "wire/key_messages.h"

namespace plasmid::fuzz {

void FakeWorker::put(std::vector<Ref> refs) {
  std::vector<std::uint64_t> sizes;
  for (const Ref& ref : refs) sizes.push_back(ref.size);
  const wire::Allocate allocate{};
  drafts_.emplace(next_tag_, std::move(refs));
  request(allocate, sizes);
}

void FakeWorker::put_into(JobId job, std::uint64_t copies, const Ref& ref) {
  unnumbered_.emplace(next_tag_, ref);
  request(wire::AskShare{0, job, copies, 1});
}

void FakeWorker::put_small(std::uint64_t size) {
  const Buffer bytes(size, static_cast<std::byte>(next_tag_));
  Ref ref{.size = size, .checksum = checksum_of(bytes), .home = self_.node};
  directory_.issue(ref);
  refs_.push_back(ref);
  request(wire::Put{0, ref}, bytes);
}

void FakeWorker::release_views() {
  wire::append(outbox_, wire::Release{}, std::exchange(views_, {}));
}

void FakeWorker::mend_from_last_view(JobId job, const Ref& ref, const Ref& twin) {
  if (!views_.empty())
    request(wire::Mend{0, job}, std::array{wire::Mending{views_.back(), ref, twin}});
}

void FakeWorker::check_last_view(wire::Tag verify) {
  if (!views_.empty()) wire::append(outbox_, wire::Check{next_tag_++, views_.back(), verify});
}

void FakeWorker::cancel_recent(std::size_t age) {
  const wire::Tag tag = next_tag_ - 1 - age;
  drafts_.erase(tag);
  wire::append(outbox_, wire::Cancel{tag});
}

void FakeWorker::say_forged(Bytes message) {
  wire::AllKinds::dispatch(message_in(message), [&](const auto& decoded) {
    if constexpr (requires { wire::Tag{decoded.tag}; }) forged_tags_.insert(decoded.tag);
    closed_ = closed_ || decoded.kKind == wire::Close::kKind;
  });
  extend(outbox_, message);
}

void FakeWorker::read_inbox(Time now) {
  const Buffer received = std::exchange(inbox_, {});
  if (closed_) return;
  for (Bytes unread = received; !unread.empty();) {
    const wire::Message message = wire::take_message(unread).value();
    if (Directory::takes(message)) {
      check(directory_.on_message(message, now), "a node passes on only what an owner can read");
    } else if (const auto done = message.as<wire::Done>()) {
      on_done(*done);
    } else if (const auto numbers = message.as<wire::ShareNumbers>()) {
      auto waiting = unnumbered_.extract(numbers->tag);
      if (waiting.empty()) continue;
      waiting.mapped().id = {numbers->share, numbers->first};
      waiting.mapped().kind = RefKind::kOfJob;
      put({waiting.mapped()});
    } else if (const auto got = message.as<wire::Got>()) {
      for (const wire::Outcome& outcome : got->items) {
        if (!outcome.failure) views_.push_back(wire::Got::offset_in(outcome));
      }
    }
  }
  directory_.on_time(now);
}

void FakeWorker::on_done(const wire::In<wire::Done>& done) {
  auto draft = drafts_.extract(done.tag);
  if (draft.empty() || forged_tags_.contains(done.tag)) return;
  std::vector<Ref>& refs = draft.mapped();
  check(done.items.size() == refs.size(), "each draft is given an offset");
  if (done.items[0].failure) return;  // A forged Scatter has claimed them, and its node is lost.
  for (std::size_t i = 0; i < refs.size(); ++i) {
    const ObjectId given = refs[i].id;
    refs[i].checksum = write(done.items[i].value, refs[i].size);
    directory_.issue(refs[i]);
    if (given.number != 0) refs[i].id.number = given.number;
    if (given.owner != OwnerId{}) refs[i].id.owner = given.owner;
    refs_.push_back(refs[i]);
  }
  wire::append(outbox_, wire::Seal{done.tag}, refs);
}

// Stores are not cleared between inputs, which would cost more than all the rest. A new number at
// the start of each block is enough to keep stale bytes from passing for it.
std::uint64_t FakeWorker::write(std::uint64_t offset, std::uint64_t size) {
  static std::uint64_t blocks_written = 0;
  const Layout layout(size);
  check(offset + layout.stored_size() <= memory_.size(), "a draft lies within the store");
  const MutableBytes stored = memory_.subspan(offset);
  MutableBytes list = layout.extent(layout.root()).of(stored);
  for (std::uint32_t block = 0; block < layout.data_blocks(); ++block) {
    Bytes stamp = bytes_of(++blocks_written);
    pour(stamp, layout.extent(block).of(stored));
    if (layout.is_small()) break;
    const std::uint64_t sum = checksum_of(layout.extent(block).of(stored));
    Bytes entry = bytes_of(sum);
    pour(entry, list.subspan(block * sizeof sum));
  }
  return checksum_of(list);
}

}  // namespace plasmid::fuzz
