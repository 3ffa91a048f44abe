// The calls that check, look up and list keys.
#include "client/keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "client/client_state.h"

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

Result<> check_copies_of_key(const std::string& key, const Ref& first, std::uint32_t copies) {
  const std::uint32_t kept = std::max<std::uint32_t>(copies_of(first.id.owner), 1);
  if (copies <= kept) return {};
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("key \"{}\" names object {}, which was put with copies={} and cannot "
                          "get {}; free that to put it with more",
                          key, first.id.to_string(), kept, copies));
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

Result<std::vector<Keyed>> Client::write_keys(const Job& job, std::span<const KeyWrite> writes,
                                              const Wait& wait) {
  const auto session = state_->session(wait);
  Set<ObjectId> objects;
  for (const KeyWrite& write : writes) {
    if (const Result<> valid = check_key(write.key); !valid) return fail(valid.error());
    if (!write.ref.is_of_job() || write.ref.owner_node != session->address()) {
      return fail(ErrorCode::kInvalidArgument,
                  "write_keys takes objects that were put into the job from this node");
    }
    if (!objects.insert(write.ref.id).second)
      return fail(ErrorCode::kInvalidArgument, "an object has at most one key");
  }
  Deadline deadline(wait);
  return name_given_objects(session, job.id, writes, deadline);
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
