// Puts with keys. Most simply save their objects and then ask for the keys. But a call that is run
// again must not need room for everything twice. So one that is large, or has found no room, looks
// for its keys, and mends what they name where that is.
#include <algorithm>
#include <numeric>

#include "client/client_state.h"
#include "client/get/getter.h"
#include "client/keys.h"
#include "client/put/new_objects.h"

namespace plasmid {
namespace {

class KeyedPut {
 public:
  KeyedPut(std::shared_ptr<Session> session, const Sources& sources, std::span<const Address> homes,
           const PutOptions& options)
      : client_(Client::State::pin(session)),
        session_(std::move(session)),
        sources_(sources),
        homes_(homes),
        options_(options),
        results_(homes.size()),
        is_settled_(homes.size()) {}

  std::vector<Result<Ref>> run();

 private:
  struct Repeat {
    std::size_t index;
    Ref first;
  };

  void save_the_rest();
  Result<> settle_repeats(std::span<const std::size_t> indexes);
  void mend(std::span<const Repeat> repeats);
  std::vector<Pinned> view(std::span<const Repeat> repeats);
  bool has_bytes(std::size_t index, Bytes bytes) const;
  void settle(std::size_t index, Result<Ref> result) {
    results_[index] = std::move(result);
    is_settled_[index] = true;
  }

  Client client_;
  std::shared_ptr<Session> session_;
  const Sources& sources_;
  std::span<const Address> homes_;
  const PutOptions& options_;
  const std::span<const std::string> keys_ = keys_in(options_);
  const std::uint64_t most_at_once_ = session_->capacity() / 8;
  Deadline deadline_{options_.wait};
  std::vector<Result<Ref>> results_;
  std::vector<bool> is_settled_;
};

std::vector<Result<Ref>> KeyedPut::run() {
  std::vector<std::size_t> indexes(homes_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::uint64_t bytes = 0;
  for (const std::size_t index : indexes) bytes += sources_.footprint(index);
  const bool looks_first =
      bytes > std::min(most_at_once_, 16 * kMiB) || session_->repeats_lack_room;
  if (const Result<> looked = looks_first ? settle_repeats(indexes) : Result<>(); !looked) {
    for (const std::size_t index : indexes) {
      if (!is_settled_[index]) settle(index, fail(looked.error()));
    }
  }
  save_the_rest();
  std::erase_if(indexes, [&](std::size_t index) {
    return results_[index] || results_[index].error().code != ErrorCode::kStoreFull;
  });
  if (looks_first || indexes.empty()) return std::move(results_);
  std::ignore = settle_repeats(indexes);
  if (std::ranges::any_of(indexes, [this](std::size_t index) { return is_settled_[index]; }))
    session_->repeats_lack_room = true;
  return std::move(results_);
}

void KeyedPut::save_the_rest() {
  std::vector<std::size_t> rest;
  std::vector<Sources::Parts> objects;
  std::vector<Address> homes;
  PutOptions options{deadline_.left(), options_.copies, options_.detached, options_.job};
  std::vector<std::string> keys;
  for (std::size_t index = 0; index < homes_.size(); ++index) {
    if (is_settled_[index]) continue;
    rest.push_back(index);
    objects.push_back(sources_.parts_of(index));
    homes.push_back(homes_[index]);
    keys.push_back(keys_[index]);
  }
  options.keys = std::move(keys);
  const Sources sources = Sources::each_joined(objects);
  std::vector<Result<Ref>> made = save_without_naming(*session_, sources, homes, options);
  attach_keys(session_, options, made, deadline_, &sources);
  for (std::size_t i = 0; i < rest.size(); ++i) results_[rest[i]] = std::move(made[i]);
}

// An object that cannot be mended is left to an ordinary put.
Result<> KeyedPut::settle_repeats(std::span<const std::size_t> indexes) {
  constexpr std::size_t kMostInQuestion = 2048;
  while (!indexes.empty()) {
    const auto some = indexes.first(std::min(indexes.size(), kMostInQuestion));
    indexes = indexes.subspan(some.size());
    std::vector<std::string_view> keys;
    for (const std::size_t index : some) keys.emplace_back(keys_[index]);
    const auto found = find_keys(*session_, options_.job->id, keys, deadline_);
    if (!found) return fail(found.error());
    std::vector<Repeat> repeats;
    std::uint64_t bytes = 0;
    auto next = found->begin();
    for (const std::size_t index : some) {
      if (next == found->end() || next->key != keys_[index]) continue;
      const Ref& first = (next++)->ref;
      if (first.size != sources_.size(index)) settle(index, fail(key_exists(keys_[index], first)));
      if (is_settled_[index]) continue;
      if ((bytes += first.size) > most_at_once_) {
        mend(std::exchange(repeats, {}));
        bytes = first.size;
      }
      repeats.push_back({index, first});
    }
    mend(repeats);
  }
  return {};
}

bool KeyedPut::has_bytes(std::size_t index, Bytes bytes) const {
  return std::ranges::all_of(sources_.parts_of(index), [&](Bytes part) {
    return std::ranges::equal(part,
                              std::exchange(bytes, bytes.subspan(part.size())).first(part.size()));
  });
}

// Views of the call's bytes in the store. An object that is here already may not fit twice, and
// serves itself. Those of other bytes are settled.
std::vector<Pinned> KeyedPut::view(std::span<const Repeat> repeats) {
  std::vector<Ref> here;
  for (const Repeat& repeat : repeats) {
    if (client_.contains(repeat.first, deadline_.left()).value_or(false))
      here.push_back(repeat.first);
  }
  Getter getter(session_, here, true, Getter::Purpose::kAdopt);
  std::vector<Pinned> own = getter.take(getter.wait(deadline_));
  std::vector<Pinned> views(repeats.size());
  std::vector<std::size_t> others;
  std::vector<Sources::Parts> objects;
  for (std::size_t i = 0, next = 0; i < repeats.size(); ++i) {
    const auto& [index, first] = repeats[i];
    if (next < here.size() && here[next] == first && own[next++]) {
      views[i] = std::move(own[next - 1]);
      if (!has_bytes(index, (*views[i])->stored.first(first.size)))
        settle(index, fail(key_exists(keys_[index], first)));
    } else {
      others.push_back(i);
      objects.push_back(sources_.parts_of(index));
    }
  }
  for (auto place = others.begin();
       auto& [checksum, made] : put_temporaries(session_, objects, deadline_)) {
    const auto& [index, first] = repeats[*place];
    if (made && checksum != first.checksum) settle(index, fail(key_exists(keys_[index], first)));
    views[*place++] = std::move(made);
  }
  return views;
}

void KeyedPut::mend(std::span<const Repeat> repeats) {
  if (repeats.empty()) return;
  const std::vector<Pinned> views = view(repeats);
  std::vector<wire::Mending> items;
  std::vector<std::size_t> indexes;
  for (std::size_t i = 0; i < views.size(); ++i) {
    if (!views[i] || is_settled_[repeats[i].index]) continue;
    const auto& [index, first] = repeats[i];
    if (Result<> may = check_copies_of_key(keys_[index], first, options_.copies); !may) {
      settle(index, fail(may.error()));
      continue;
    }
    items.push_back({(*views[i])->offset, first, first});
    indexes.push_back(index);
  }
  const std::vector<Result<>> mended = mend_objects(*session_, options_.job->id, items, deadline_);
  for (std::size_t i = 0; i < items.size(); ++i) {
    if (mended[i]) settle(indexes[i], items[i].ref);
  }
}

}  // namespace

std::vector<Temporary> put_temporaries(const std::shared_ptr<Session>& session,
                                       std::span<const Sources::Parts> objects,
                                       Deadline& deadline) {
  if (objects.empty()) return {};
  const auto made = Client::State::pin(session).put_many_joined(objects, {deadline.left()});
  std::vector<Ref> refs;
  for (const Result<Ref>& each : made) {
    if (each) refs.push_back(*each);
  }
  Getter getter(session, refs, true, Getter::Purpose::kAdopt);
  std::vector<Pinned> views = getter.take(getter.wait(deadline));
  abandon_saved(*session, made);
  std::vector<Temporary> temporaries;
  temporaries.reserve(made.size());
  for (auto view = views.begin(); const Result<Ref>& each : made) {
    temporaries.push_back(each ? Temporary{each->checksum, std::move(*view++)}
                               : Temporary{0, fail(each.error())});
  }
  return temporaries;
}

std::vector<Result<Ref>> save_with_keys(const std::shared_ptr<Session>& session,
                                        const Sources& sources, std::span<const Address> homes,
                                        const PutOptions& options) {
  const Result<> valid =
      check_options(*session, options).and_then([&] { return check_keys(options, homes.size()); });
  if (!valid) return {homes.size(), Result<Ref>(fail(valid.error()))};
  return KeyedPut(session, sources, homes, options).run();
}

}  // namespace plasmid
