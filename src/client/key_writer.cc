// Writes keys, and deals with the objects that have lost theirs.
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <numeric>

#include "client/get/getter.h"
#include "client/keys.h"
#include "client/put/new_objects.h"

namespace plasmid {
namespace {

bool has_same_bytes(const Ref& one, const Ref& other) {
  return one.size == other.size && one.checksum == other.checksum;
}

// The size of the outermost root that covers the key, or zero.
std::size_t root_size_of(std::string_view key, const Set<std::string_view>& roots) {
  if (roots.empty()) return 0;
  for (std::size_t end = key.find('/');; end = key.find('/', end + 1)) {
    if (roots.contains(key.substr(0, end))) return std::min(end, key.size());
    if (end == std::string_view::npos) return 0;
  }
}

// Writes one call's keys, in as few requests as the catalog takes. Each of its three ways gives
// what each key names, and leaves the keys themselves empty.
class KeyWriter {
 public:
  KeyWriter(std::shared_ptr<Session> session, JobId job, std::span<const KeyWrite> writes,
            Deadline& deadline);

  // For the call's own objects. One that loses to the same bytes makes up the winner's copies.
  // `bytes` are the objects' own, or none.
  std::vector<Result<Keyed>> write_each(std::vector<Sources::Parts> bytes);
  std::vector<Result<Keyed>> write_together(std::span<const std::string> roots);
  // It mends nothing.
  Result<std::vector<Keyed>> write_as(wire::WriteKeys::How how);

 private:
  using How = wire::WriteKeys::How;
  using Outcome = wire::Clashes::Outcome;

  struct Part {
    Part(Session& session, std::size_t from) : unsent(session), first(from), end(from) {}

    Unclaimed unsent;  // The objects, while no key can name them and nobody else would free them.
    std::size_t first;
    std::size_t end;
    std::size_t bytes = 0;
  };

  void hold(Part& part);
  Result<> let_go(Part& part);
  Result<wire::In<wire::Clashes>> send(Call& call, std::size_t page, How how);
  std::vector<std::size_t> note_losers(const Part& part, std::span<const wire::Clash> clashes);
  Result<bool> write_pages();
  Result<> settle_group(const wire::In<wire::Clashes>& reply);
  Result<> settle_existing();
  void settle(std::span<const std::size_t> losers);
  std::vector<Pinned> view(std::span<const std::size_t> twins);
  void mend(std::span<const std::size_t> twins);
  void free(std::span<const std::size_t> losers);

  std::shared_ptr<Session> session_;
  JobId job_;
  std::span<const KeyWrite> writes_;
  Set<std::string_view> roots_;
  std::vector<Sources::Parts> bytes_;
  Deadline& deadline_;
  std::deque<Part> parts_;
  bool has_sent_last_page_ = false;
  std::vector<Result<Keyed>> results_;
};

KeyWriter::KeyWriter(std::shared_ptr<Session> session, JobId job, std::span<const KeyWrite> writes,
                     Deadline& deadline)
    : session_(std::move(session)), job_(job), writes_(writes), deadline_(deadline) {
  for (const KeyWrite& each : writes_) {
    const std::size_t bytes = wire::Prefix{.length = static_cast<std::uint32_t>(
                                               sizeof(wire::KeyRecord) + each.key.size())}
                                  .message_size();
    if (parts_.empty() || parts_.back().bytes + bytes > wire::kMostKeyBytes)
      parts_.emplace_back(*session_, results_.size());
    parts_.back().bytes += bytes;
    ++parts_.back().end;
    results_.emplace_back(Keyed{{}, each.ref, each.tag});
  }
}

void KeyWriter::hold(Part& part) {
  for (std::size_t i = part.first; i < part.end; ++i)
    part.unsent.add(std::span(&writes_[i].ref, 1));
}

Result<> KeyWriter::let_go(Part& part) {
  Result<Ref> is_open;
  part.unsent.claim(std::span(&is_open, 1));
  return is_open.map([](const Ref& /*none*/) {});
}

// The node frees whatever no key names once the request is cancelled, or this worker has gone.
Result<wire::In<wire::Clashes>> KeyWriter::send(Call& call, std::size_t page, How how) {
  if (const auto ended = deadline_.check()) return fail(gave_up(*ended, session_->node()));
  Part& part = parts_[page];
  Buffer records;
  for (const KeyWrite& each : writes_.subspan(part.first, part.end - part.first)) {
    const wire::KeyRecord record{each.ref, each.tag, each.replaces, root_size_of(each.key, roots_)};
    wire::append(records, record, each.key);
  }
  for (std::size_t i = how == How::kLastPage ? 0 : page; i <= page; ++i) {
    if (const Result<> is_open = let_go(parts_[i]); !is_open) return fail(is_open.error());
  }
  call.send(wire::WriteKeys{0, job_, how, static_cast<std::uint32_t>(page), writes_[0].ref.id},
            records);
  return call.wait_for_whole<wire::Clashes>(deadline_);
}

std::vector<std::size_t> KeyWriter::note_losers(const Part& part,
                                                std::span<const wire::Clash> clashes) {
  std::vector<std::size_t> losers;
  for (const wire::Clash& clash : clashes) {
    losers.push_back(std::min(part.first + clash.index, part.end - 1));
    results_[losers.back()] = Keyed{{}, clash.ref, clash.tag};
  }
  return losers;
}

std::vector<Result<Keyed>> KeyWriter::write_each(std::vector<Sources::Parts> bytes) {
  bytes_ = std::move(bytes);
  for (Part& part : parts_) hold(part);
  for (std::size_t page = 0; page < parts_.size(); ++page) {
    Call call(*session_);
    const auto reply = send(call, page, How::kEach);
    if (!reply) {
      std::ranges::fill(std::span(results_).subspan(parts_[page].first), fail(reply.error()));
      break;
    }
    if (reply->items.empty()) continue;
    settle(note_losers(parts_[page], reply->items));
    call.cancel();
  }
  return std::move(results_);
}

Result<std::vector<Keyed>> KeyWriter::write_as(How how) {
  std::vector<std::size_t> losers;
  for (std::size_t page = 0; page < parts_.size(); ++page) {
    Call call(*session_);
    const auto reply = send(call, page, how);
    if (!reply) return fail(reply.error());
    if (reply->items.empty()) continue;
    std::ranges::copy(note_losers(parts_[page], reply->items), std::back_inserter(losers));
    call.cancel();
  }
  free(losers);
  std::vector<Keyed> named;
  named.reserve(results_.size());
  for (const Result<Keyed>& each : results_)
    named.push_back({writes_[named.size()].key, each->ref, each->tag});
  return named;
}

std::vector<Result<Keyed>> KeyWriter::write_together(std::span<const std::string> roots) {
  for (const std::string_view root : roots)
    roots_.insert(root.substr(0, root.size() - (root.ends_with('/') ? 1 : 0)));
  for (Part& part : parts_) hold(part);
  Result<bool> is_done = false;
  while (is_done && !*is_done) is_done = write_pages();
  if (!is_done) std::ranges::fill(results_, fail(is_done.error()));
  return std::move(results_);
}

// False if they must be sent again. An earlier try may then have written the group, so from there
// on only the catalog can say which objects to free.
Result<bool> KeyWriter::write_pages() {
  const bool is_first_try = !std::exchange(has_sent_last_page_, true);
  for (std::size_t page = 0; page < parts_.size(); ++page) {
    Call call(*session_);
    const auto reply = send(call, page, page + 1 < parts_.size() ? How::kPage : How::kLastPage);
    if (!reply) return fail(reply.error());
    Result<> settled;
    if (reply->outcome == Outcome::kPagesMissing) return false;
    if (reply->outcome == Outcome::kPageKept) {
      if (is_first_try) hold(parts_[page]);
    } else if (reply->outcome == Outcome::kEach) {
      settle(note_losers(parts_[page], reply->items));
    } else if (reply->outcome != Outcome::kAllWritten) {
      settled = settle_group(*reply);
    }
    call.cancel();
    if (!settled) return fail(settled.error());
  }
  return true;
}

Result<> KeyWriter::settle_group(const wire::In<wire::Clashes>& reply) {
  if (reply.items.empty()) return settle_existing();
  const wire::Clash& clash = reply.items.front();
  const KeyWrite& write = writes_[std::min(clash.index, writes_.size() - 1)];
  const std::string& key = write.key;
  Error error = key_exists(key, clash.ref);
  if (reply.outcome == Outcome::kOtherBytes && has_same_bytes(clash.ref, write.ref)) {
    if (const auto may = check_copies_of_key(key, clash.ref, copies_of(write.ref.id.owner)); !may)
      error = may.error();
  } else if (reply.outcome == Outcome::kOtherKeys) {
    error.message = fmt::format(
        "\"{}\" already has another set of files; free all the keys at and under it to use it "
        "again",
        key.substr(0, root_size_of(key, roots_)));
  }
  std::vector<std::size_t> all(writes_.size());
  std::iota(all.begin(), all.end(), 0);
  free(all);
  return fail(std::move(error));
}

// A key that has been freed since, or even written anew, still had these bytes during this call.
Result<> KeyWriter::settle_existing() {
  constexpr std::size_t kMostInQuestion = 2048;
  for (std::size_t first = 0; first < writes_.size(); first += kMostInQuestion) {
    const auto some = writes_.subspan(first, std::min(kMostInQuestion, writes_.size() - first));
    std::vector<std::string_view> keys;
    for (const KeyWrite& each : some) keys.emplace_back(each.key);
    const auto found = find_keys(*session_, job_, keys, deadline_);
    if (!found) return fail(found.error());
    std::vector<std::size_t> losers;
    auto next = found->begin();
    for (std::size_t index = first; index < first + some.size(); ++index) {
      const KeyWrite& write = writes_[index];
      const Keyed* named = next != found->end() && next->key == write.key ? &*next++ : nullptr;
      if (named != nullptr && named->ref.id == write.ref.id) continue;
      if (named != nullptr && has_same_bytes(named->ref, write.ref)) {
        results_[index]->ref = named->ref;
        losers.push_back(index);
      } else {
        abandon(*session_, std::span(&write.ref.id, 1));
      }
    }
    settle(losers);
  }
  return {};
}

// The twins of one batch must fit in the store together.
void KeyWriter::settle(std::span<const std::size_t> losers) {
  constexpr std::size_t kMostTwins = 2048;
  std::vector<std::size_t> others;
  std::vector<std::size_t> twins;
  std::uint64_t bytes = 0;
  for (const std::size_t index : losers) {
    const Ref& ref = writes_[index].ref;
    const Ref first = results_[index]->ref;
    const Result<> may = check_copies_of_key(writes_[index].key, first, copies_of(ref.id.owner));
    if (has_same_bytes(ref, first) && !may) results_[index] = fail(may.error());
    if (!has_same_bytes(ref, first) || !may) {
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

// A twin on another node is not fetched back if its bytes are at hand. That node may have failed.
std::vector<Pinned> KeyWriter::view(std::span<const std::size_t> twins) {
  std::vector<Pinned> views(twins.size());
  std::vector<std::size_t> places;
  std::vector<Sources::Parts> objects;
  for (std::size_t i = 0; i < twins.size() && !bytes_.empty(); ++i) {
    if (writes_[twins[i]].ref.home == session_->address()) continue;
    places.push_back(i);
    objects.push_back(bytes_[twins[i]]);
  }
  for (auto place = places.begin();
       auto& [checksum, made] : put_temporaries(session_, objects, deadline_)) {
    if (made && checksum == writes_[twins[*place]].ref.checksum) views[*place] = std::move(made);
    ++place;
  }
  std::vector<Ref> refs;
  for (std::size_t i = 0; i < twins.size(); ++i) {
    if (!*views[i]) refs.push_back(writes_[twins[i]].ref);
  }
  Getter getter(session_, refs, true, Getter::Purpose::kAdopt);
  std::vector<Pinned> fetched = getter.take(getter.wait(deadline_));
  for (auto next = fetched.begin(); Pinned & each : views) {
    if (!*each) each = std::move(*next++);
  }
  return views;
}

// The twins are freed first, so that their holders have room. A key whose object has been freed
// meanwhile still named it during this call.
void KeyWriter::mend(std::span<const std::size_t> twins) {
  if (twins.empty()) return;
  const std::vector<Pinned> views = view(twins);
  free(twins);
  std::vector<wire::Mending> items;
  std::vector<std::size_t> places;
  for (std::size_t i = 0; i < twins.size(); ++i) {
    if (!views[i]) results_[twins[i]] = fail(views[i].error());
    if (!views[i]) continue;
    items.push_back({(*views[i])->offset, results_[twins[i]]->ref, writes_[twins[i]].ref});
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

Result<Ref> outcome_of(const KeyWrite& write, const Result<Keyed>& named) {
  if (!named) return fail(named.error());
  if (has_same_bytes(named->ref, write.ref)) return named->ref;
  return fail(key_exists(write.key, named->ref));
}

}  // namespace

void attach_keys(const std::shared_ptr<Session>& session, const PutOptions& options,
                 std::span<Result<Ref>> made, Deadline& deadline, const Sources* sources) {
  const std::span<const std::string> keys = keys_in(options);
  if (keys.empty() || !options.job) return;
  std::vector<KeyWrite> writes;
  std::vector<Sources::Parts> bytes;
  for (std::size_t i = 0; i < made.size(); ++i) {
    if (made[i]) writes.push_back({keys[i], *made[i]});
    if (made[i] && sources != nullptr) bytes.push_back(sources->parts_of(i));
  }
  const auto named =
      KeyWriter(session, options.job->id, writes, deadline).write_each(std::move(bytes));
  for (std::size_t next = 0; Result<Ref> & each : made) {
    if (!each) continue;
    each = outcome_of(writes[next], named[next]);
    ++next;
  }
}

std::vector<Result<Ref>> write_keys_together(const std::shared_ptr<Session>& session, JobId job,
                                             std::span<const KeyWrite> writes,
                                             std::span<const std::string> roots,
                                             Deadline& deadline) {
  std::vector<Result<Ref>> results;
  for (const auto& named : KeyWriter(session, job, writes, deadline).write_together(roots))
    results.push_back(outcome_of(writes[results.size()], named));
  return results;
}

Result<std::vector<Keyed>> name_given_objects(const std::shared_ptr<Session>& session, JobId job,
                                              std::span<const KeyWrite> writes,
                                              Deadline& deadline) {
  return KeyWriter(session, job, writes, deadline).write_as(wire::WriteKeys::How::kGiven);
}

Result<Keyed> name_own_object(const std::shared_ptr<Session>& session, JobId job,
                              const KeyWrite& write, Deadline& deadline) {
  return KeyWriter(session, job, std::span(&write, 1), deadline)
      .write_as(wire::WriteKeys::How::kEach)
      .map([](const std::vector<Keyed>& named) { return named.front(); });
}

}  // namespace plasmid
