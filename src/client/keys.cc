// The calls that write, look up and list keys.
#include "client/keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <deque>

#include "client/client_state.h"
#include "client/get/getter.h"
#include "client/put/new_objects.h"

namespace plasmid {
namespace {

using What = wire::AskKeys::What;

bool is_utf8(std::string_view text) {
  constexpr std::array<std::uint32_t, 5> kLeast{0, 0, 0x80, 0x800, 0x10000};
  while (!text.empty()) {
    const auto first = static_cast<std::uint8_t>(text.front());
    const std::size_t ones = std::countl_one(first);
    if (ones == 1 || ones > std::min<std::size_t>(4, text.size())) return false;
    std::uint32_t point = first & (0x7fU >> ones);
    for (std::size_t i = 1; i < ones; ++i) {
      if (std::countl_one(static_cast<std::uint8_t>(text[i])) != 1) return false;
      point = (point << 6U) | (static_cast<std::uint8_t>(text[i]) & 0x3fU);
    }
    if (point < kLeast[ones] || point > 0x10ffff || (point >> 11U) == (0xd800 >> 11U)) return false;
    text.remove_prefix(std::max<std::size_t>(ones, 1));
  }
  return true;
}

Result<> check_key_length(std::string_view text, std::string_view what) {
  if (text.size() <= kLongestKey) return {};
  return fail(ErrorCode::kInvalidArgument, fmt::format("a {} has at most {} bytes, and one has {}",
                                                       what, kLongestKey, text.size()));
}

Result<> check_key(std::string_view key) {
  if (key.size() > kLongestKey) return check_key_length(key, "key");
  if (key.empty()) return fail(ErrorCode::kInvalidArgument, "a key cannot be empty");
  if (key.find('\0') == std::string_view::npos && is_utf8(key)) return {};
  return fail(ErrorCode::kInvalidArgument, "a key must be UTF-8 text with no NUL");
}

bool has_same_bytes(const Ref& one, const Ref& other) {
  return one.size == other.size && one.checksum == other.checksum;
}

// Writes one call's keys, in as few requests as the catalog takes.
class KeyWriter {
 public:
  // With `mends`, an object that loses to one of the same bytes makes up that one's copies.
  KeyWriter(std::shared_ptr<Session> session, JobId job, std::span<const KeyWrite> writes,
            bool mends, Deadline& deadline)
      : session_(std::move(session)),
        job_(job),
        writes_(writes),
        mends_(mends),
        deadline_(deadline) {}

  // What each key names. The keys themselves are left empty.
  std::vector<Result<Keyed>> run();

 private:
  struct Part {
    Part(Session& session, std::size_t from) : unsent(session), first(from), end(from) {}

    Unclaimed unsent;
    std::size_t first;
    std::size_t end;
    std::size_t bytes = 0;
  };

  Result<> write(Part& part);
  void settle(std::span<const std::size_t> losers);
  void mend(std::span<const std::size_t> twins);
  void free(std::span<const std::size_t> losers);

  std::shared_ptr<Session> session_;
  JobId job_;
  std::span<const KeyWrite> writes_;
  bool mends_;
  Deadline& deadline_;
  std::vector<Result<Keyed>> results_;
};

std::vector<Result<Keyed>> KeyWriter::run() {
  std::deque<Part> parts;
  for (const KeyWrite& each : writes_) {
    const std::size_t bytes = wire::Prefix{.length = static_cast<std::uint32_t>(
                                               sizeof(wire::KeyRecord) + each.key.size())}
                                  .message_size();
    if (parts.empty() || parts.back().bytes + bytes > wire::kMostKeyBytes)
      parts.emplace_back(*session_, results_.size());
    parts.back().unsent.add(std::span(&each.ref, 1));
    parts.back().bytes += bytes;
    ++parts.back().end;
    results_.emplace_back(Keyed{{}, each.ref, each.tag});
  }
  for (Part& part : parts) {
    const Result<> written = write(part);
    if (written) continue;
    std::ranges::fill(std::span(results_).subspan(part.first), fail(written.error()));
    break;
  }
  return std::move(results_);
}

// The node frees whatever no key names once the request is cancelled, or this worker has gone.
Result<> KeyWriter::write(Part& part) {
  if (const auto ended = deadline_.check()) return fail(gave_up(*ended, session_->node()));
  Buffer records;
  for (const KeyWrite& each : writes_.subspan(part.first, part.end - part.first))
    wire::append(records, wire::KeyRecord{each.ref, each.tag, each.replaces}, each.key);
  Result<Ref> is_open;
  part.unsent.claim(std::span(&is_open, 1));
  if (!is_open) return fail(is_open.error());
  Call call(*session_);
  call.send(wire::WriteKeys{0, job_}, records);
  const auto clashes = call.wait_for<wire::Clashes>(deadline_, std::nullopt);
  if (clashes && clashes->empty()) return {};
  std::vector<std::size_t> losers;
  for (const wire::Clash& clash : clashes.value_or(std::span<const wire::Clash>())) {
    losers.push_back(std::min(part.first + clash.index, part.end - 1));
    results_[losers.back()] = Keyed{{}, clash.ref, clash.tag};
  }
  settle(losers);
  call.cancel();
  return clashes.map([](auto /*clashes*/) {});
}

// The twins of one batch must fit in the store together.
void KeyWriter::settle(std::span<const std::size_t> losers) {
  constexpr std::size_t kMostTwins = 2048;
  std::vector<std::size_t> others;
  std::vector<std::size_t> twins;
  std::uint64_t bytes = 0;
  for (const std::size_t index : losers) {
    const Ref& ref = writes_[index].ref;
    if (!mends_ || !has_same_bytes(ref, results_[index]->ref)) {
      others.push_back(index);
      continue;
    }
    if (twins.size() == kMostTwins || bytes + ref.size > session_->capacity() / 8) {
      mend(std::exchange(twins, {}));
      bytes = 0;
    }
    twins.push_back(index);
    bytes += ref.size;
  }
  mend(twins);
  free(others);
}

// The twins are freed first, so that their holders have room. A key whose object has been freed
// meanwhile still named it during this call.
void KeyWriter::mend(std::span<const std::size_t> twins) {
  if (twins.empty()) return;
  std::vector<Ref> refs;
  for (const std::size_t index : twins) refs.push_back(writes_[index].ref);
  Getter getter(session_, refs, true, Getter::Purpose::kAdopt);
  const std::vector<Pinned> views = getter.take(getter.wait(deadline_));
  free(twins);
  std::vector<wire::Mending> items;
  std::vector<std::size_t> places;
  for (std::size_t i = 0; i < twins.size(); ++i) {
    if (!views[i]) results_[twins[i]] = fail(views[i].error());
    if (!views[i]) continue;
    items.push_back({(*views[i])->offset, results_[twins[i]]->ref, refs[i]});
    places.push_back(twins[i]);
  }
  const std::vector<Result<>> mended = mend_objects(*session_, job_, items, deadline_);
  for (std::size_t i = 0; i < items.size(); ++i) {
    if (!mended[i] && mended[i].error().code != ErrorCode::kObjectFreed)
      results_[places[i]] = fail(mended[i].error());
  }
}

void KeyWriter::free(std::span<const std::size_t> losers) {
  if (losers.empty()) return;
  std::vector<ObjectId> objects;
  for (const std::size_t index : losers) objects.push_back(writes_[index].ref.id);
  Call call(*session_);
  call.start_free(session_->batches_of(objects));
  std::ignore = call.wait(deadline_);
}

struct KeysFound {
  std::vector<Keyed> keys;
  bool has_more;
};

Result<KeysFound> ask_about_keys(Session& session, const wire::AskKeys& ask, std::string_view text,
                                 Deadline& deadline) {
  Call call(session);
  call.send(ask, text);
  const auto page = call.wait_for_whole<wire::KeyPage>(deadline);
  if (!page) return fail(page.error());
  const auto records = wire::key_records_in(page->items);
  if (!records || (records->empty() && (page->has_more != 0 || ask.what == What::kAwait)))
    return fail(ErrorCode::kSystem, "the catalog's reply does not fit the request");
  KeysFound found{{}, page->has_more != 0};
  for (const auto& record : *records)
    found.keys.push_back({std::string(wire::text_of(record.items)), record.ref, record.tag});
  return found;
}

// With a timeout of zero it only looks, for as long as that takes.
Result<KeysFound> await_keys(Session& session, wire::AskKeys ask, std::string_view text,
                             Wait wait) {
  if (wait.timeout && *wait.timeout <= Duration::zero()) {
    wait.timeout.reset();
    ask.what = ask.what == What::kAwait ? What::kFind : What::kCount;
  }
  Deadline deadline(wait);
  return ask_about_keys(session, ask, text, deadline);
}

}  // namespace

Error key_exists(const std::string& key, const Ref& first) {
  return {ErrorCode::kKeyExists,
          fmt::format(
              "key \"{}\" names object {}, which has other bytes; free that to use the key again",
              key, first.id.to_string()),
          nullptr, std::make_shared<Ref>(first)};
}

Result<std::vector<Keyed>> find_keys(Session& session, JobId job,
                                     std::span<const std::string_view> keys, Deadline& deadline) {
  const std::string text = fmt::to_string(fmt::join(keys, std::string_view("\0", 1)));
  return ask_about_keys(session, {0, job, What::kFind}, text, deadline).map([](KeysFound found) {
    return std::move(found.keys);
  });
}

std::vector<Result<>> mend_objects(Session& session, JobId job,
                                   std::span<const wire::Mending> items, Deadline& deadline) {
  Call call(session);
  call.send(wire::Mend{0, job}, items);
  const auto outcomes = call.wait_for<wire::Done>(deadline, items.size());
  if (!outcomes) return {items.size(), Result<>(fail(outcomes.error()))};
  std::vector<Result<>> results(items.size());
  for (std::size_t i = 0; i < items.size(); ++i) {
    if (const Failure& failure = (*outcomes)[i].failure)
      results[i] = fail(describe(failure, items[i].ref.id));
  }
  return results;
}

Result<> check_keys(const PutOptions& options, std::size_t objects) {
  const std::span<const std::string> keys = keys_in(options);
  if (keys.empty()) return {};
  if (!options.job) return fail(ErrorCode::kInvalidArgument, "a key needs a job; see store.job");
  if (keys.size() != objects || (options.key && !options.keys.empty())) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("each object takes one key, and there are {} for {}",
                            options.keys.size() + (options.key ? 1 : 0), objects));
  }
  for (const std::string& key : keys) {
    if (Result<> valid = check_key(key); !valid) return valid;
  }
  return {};
}

void attach_keys(const std::shared_ptr<Session>& session, const PutOptions& options,
                 std::span<Result<Ref>> made, Deadline& deadline) {
  const std::span<const std::string> keys = keys_in(options);
  if (keys.empty() || !options.job) return;
  std::vector<KeyWrite> writes;
  for (std::size_t i = 0; i < made.size(); ++i) {
    if (made[i]) writes.push_back({keys[i], *made[i]});
  }
  std::vector<Result<Keyed>> named =
      KeyWriter(session, options.job->id, writes, true, deadline).run();
  for (std::size_t i = 0, next = 0; i < made.size(); ++i) {
    if (!made[i]) continue;
    made[i] = std::move(named[next++]).and_then([&](const Keyed& first) -> Result<Ref> {
      if (has_same_bytes(first.ref, *made[i])) return first.ref;
      return fail(key_exists(keys[i], first.ref));
    });
  }
}

Result<std::vector<Keyed>> Client::write_keys(const Job& job, std::span<const KeyWrite> writes,
                                              const Wait& wait) {
  const auto session = state_->session(wait);
  for (const KeyWrite& write : writes) {
    if (const Result<> valid = check_key(write.key); !valid) return fail(valid.error());
    if (!write.ref.is_of_job() || write.ref.owner_node != session->address()) {
      return fail(ErrorCode::kInvalidArgument,
                  "write_keys takes objects that were put into the job from this node");
    }
  }
  Deadline deadline(wait);
  std::vector<Keyed> named;
  for (Result<Keyed>& each : KeyWriter(session, job.id, writes, false, deadline).run()) {
    if (!each) return fail(each.error());
    named.push_back({writes[named.size()].key, each->ref, each->tag});
  }
  return named;
}

Result<std::optional<Keyed>> Client::find_key(const Job& job, std::string_view key,
                                              const Wait& wait) {
  Deadline deadline(wait);
  return check_key(key)
      .and_then([&] {
        return ask_about_keys(*state_->session(wait), {0, job.id, What::kFind}, key, deadline);
      })
      .map([](KeysFound found) {
        return found.keys.empty() ? std::nullopt : std::optional(std::move(found.keys.front()));
      });
}

Result<Ref> Client::lookup(const Job& job, std::string_view key, const Wait& wait) {
  if (const Result<> valid = check_key(key); !valid) return fail(valid.error());
  const auto found = await_keys(*state_->session(wait), {0, job.id, What::kAwait}, key, wait);
  if (found && !found->keys.empty()) return found->keys.front().ref;
  if (!found && found.error().code != ErrorCode::kTimeout) return fail(found.error());
  return fail(
      ErrorCode::kTimeout,
      fmt::format("the timeout passed before key \"{}\" was found in job \"{}\"", key, job.label));
}

Result<> Client::wait_for_keys(const Job& job, std::string_view prefix, std::uint64_t count,
                               const Wait& wait) {
  if (Result<> valid = check_key_length(prefix, "prefix"); !valid || count == 0) return valid;
  return await_keys(*state_->session(wait), {0, job.id, What::kAwaitCount, count}, prefix, wait)
      .map([](const KeysFound& /*none*/) {});
}

Result<std::vector<Keyed>> Client::keys(const Job& job, std::string_view prefix, const Wait& wait) {
  const auto session = state_->session(wait);
  if (const Result<> valid = check_key_length(prefix, "prefix"); !valid) return fail(valid.error());
  Deadline deadline(wait);
  std::vector<Keyed> all;
  for (std::string from(prefix);;) {
    auto page = ask_about_keys(*session, {0, job.id, What::kList, prefix.size()}, from, deadline);
    if (!page) return fail(page.error());
    std::ranges::move(page->keys, std::back_inserter(all));
    if (!page->has_more) return all;
    from = std::move(all.back().key);
    all.pop_back();
  }
}

}  // namespace plasmid
