#include "catalog/keys_part.h"

#include <algorithm>
#include <ranges>

#include "base/units.h"
#include "catalog/shares_part.h"

namespace plasmid::catalog {
namespace {

using Outcome = wire::Clashes::Outcome;

// A row has the records of this many neighbouring objects, since the storage pays by the row.
constexpr std::uint64_t kKeysInRow = 32;
constexpr std::size_t kKeysInStep = 4096;  // Of a sweep or a page.
constexpr std::size_t kLargestKeyPage = 512 * kKiB;

ObjectId row_of(const ObjectId& object) {
  return {object.owner, object.number - (object.number % kKeysInRow)};
}

std::pair<ObjectId, ObjectId> bounds_of(OwnerId share, const NumberSet::Run& run) {
  const auto first_in = [&](std::uint64_t word) {
    return ObjectId{share, std::min(word, NumberSet::kWords - 1) * NumberSet::kWordBits};
  };
  return {first_in(run.first), first_in(run.end)};
}

std::vector<wire::ShareRun> runs_of_objects(std::span<const ObjectId> objects) {
  std::map<OwnerId, std::vector<std::uint64_t>> by_share;
  for (const ObjectId& object : objects) by_share[object.owner].push_back(object.number);
  std::vector<wire::ShareRun> runs;
  for (const auto& [share, numbers] : by_share) {
    for (const NumberSet::Run& run : NumberSet::of(numbers).runs()) runs.push_back({share, run});
  }
  return runs;
}

Buffer key_page_of(Bytes records, bool has_more = false) {
  Buffer reply;
  wire::append(reply, wire::KeyPage{0, has_more}, records);
  return reply;
}

}  // namespace

// The shares are loaded by now. A row may still have keys that no longer exist.
bool KeysPart::load(Table table, FieldReader& key, FieldReader& value) {
  const ObjectId row{key.take<OwnerId>(), key.take<std::uint64_t>()};
  const auto job = value.take<JobId>();
  const auto count = value.take<std::uint8_t>();
  if (table != Table::kKeys || row != row_of(row) || row.number >= wire::kFirstDoubt ||
      job == JobId{} || count > kKeysInRow)
    return false;
  for (std::size_t i = 0; i < count; ++i) {
    Record record{job,
                  {{row.owner, row.number + (value.take<std::uint8_t>() % kKeysInRow)},
                   value.take<std::uint64_t>(),
                   value.take<std::uint64_t>(),
                   value.take<Address>(),
                   value.take<Address>(),
                   RefKind::kOfJob,
                   value.take<decltype(Ref::second)>()},
                  value.take<KeyTag>(),
                  value.take_list<std::string>()};
    if (host_.shares().job_of_unfreed(record.ref.id) != job)
      unswept_.emplace_back(record.ref.id, ObjectId{row.owner, record.ref.id.number + 1});
    if (record.key.empty()) return false;
    unindexed_.push_back(std::move(record));
  }
  return true;
}

// Tags rise within a connection, so its requests keep their order.
void KeysPart::index_some() {
  for (std::size_t left = 4 * kKeysInStep; left > 0 && !unindexed_.empty(); --left) {
    records_.insert(std::move(unindexed_.front()));
    unindexed_.pop_front();
  }
  if (!unindexed_.empty()) return;
  for (const auto& [id, waiting] : std::exchange(put_off_, {})) {
    const auto& [call, encoded] = waiting;
    Bytes request = encoded;
    if (!on_request(call, wire::take_message(request).value()))
      host_.refuse(call, ErrorCode::kInvalidArgument, "the request about keys is malformed");
  }
}

void KeysPart::write_rows() {
  for (const ObjectId& row : std::exchange(changed_rows_, {})) write_row(row);
}

void KeysPart::write_row(const ObjectId& row) {
  const Fields key = Fields().add(row.owner).add(row.number);
  const auto first = by_object().lower_bound(row);
  const auto end = by_object().lower_bound(ObjectId{row.owner, row.number + kKeysInRow});
  if (first == end) return host_.erase(Table::kKeys, key);
  Fields value;
  value.add(first->job).add(static_cast<std::uint8_t>(std::distance(first, end)));
  for (auto record = first; record != end; ++record) {
    const Ref& ref = record->ref;
    value.add(static_cast<std::uint8_t>(ref.id.number - row.number)).add(ref.size);
    value.add(ref.checksum).add(ref.owner_node).add(ref.home).add(ref.second);
    value.add(record->tag).add_list(record->key);
  }
  host_.put(Table::kKeys, key, value);
}

bool KeysPart::exists(const Record& record) const {
  return unswept_.empty() || host_.shares().job_of_unfreed(record.ref.id) == record.job;
}

const KeysPart::Record* KeysPart::find(const Name& name) const {
  const auto found = records_.find(name);
  return found != records_.end() && exists(*found) ? &*found : nullptr;
}

KeysPart::Records::iterator KeysPart::end_of_prefix(const Name& prefix) const {
  return records_.upper_bound(prefix, [](const Name& start, const Name& name) {
    return start < Name{name.first, name.second.substr(0, start.second.size())};
  });
}

bool KeysPart::on_request(const Call& call, const wire::Message& request) {
  using Requests = wire::Kinds<wire::WriteKeys, wire::AskKeys, wire::FreeUnnamed>;
  if (!unindexed_.empty()) {
    return Requests::dispatch(request, [&](const auto& message) {
      wire::append((put_off_[{call.session, call.tag}] = {call, {}}).second, message);
    });
  }
  const wire::Cases cases{
      [&](const wire::In<wire::WriteKeys>& keys) { return write(call, keys); },
      [&](const wire::In<wire::AskKeys>& question) { return ask(call, question); },
      [&](const wire::In<wire::FreeUnnamed>& frees) { return free_unnamed(call, frees.items); },
  };
  return Requests::dispatch(request, cases);
}

bool KeysPart::refuses_to_name(const Call& call, JobId job, Written records) {
  Set<ObjectId> seen;
  const bool can_name = std::ranges::all_of(records, [&](const wire::In<wire::KeyRecord>& record) {
    const JobId of = host_.shares().job_of_unfreed(record.ref.id);
    const auto named = by_object().find(record.ref.id);
    return seen.insert(record.ref.id).second &&
           (of == JobId{} || (of == job && (named == by_object().end() ||
                                            named->key == wire::text_of(record.items))));
  });
  if (!can_name) {
    host_.refuse(call, ErrorCode::kInvalidArgument,
                 "a key names an object of its own job, and an object has at most one key");
  }
  return !can_name;
}

bool KeysPart::write(const Call& call, const wire::In<wire::WriteKeys>& request) {
  using How = wire::WriteKeys::How;
  const auto records = wire::key_records_in(request.items);
  if (!records || request.how > How::kLastPage) return false;
  if (host_.shares().refuses_as_ended(call, request.job)) return true;
  if (request.how == How::kLastPage) {
    write_group(call, request);
  } else if (request.how == How::kPage) {
    Pages& pages = groups_[request.group];
    pages.job = request.job;
    extend(pages.by_number[request.page] = {}, request.items);
    host_.reply(call, wire::Clashes{0, Outcome::kPageKept});
  } else if (!refuses_to_name(call, request.job, *records)) {
    host_.reply(call, wire::Clashes{},
                write_each(request.job, *records, request.how == How::kGiven));
  }
  return true;
}

void KeysPart::write_group(const Call& call, const wire::In<wire::WriteKeys>& last_page) {
  const auto earlier = groups_.extract(last_page.group);
  std::vector<wire::In<wire::KeyRecord>> records;
  const auto add = [&](Bytes page) {
    std::ranges::copy(wire::key_records_in(page).value(), std::back_inserter(records));
  };
  for (std::uint32_t page = 0; page < last_page.page; ++page) {
    if (!earlier || !earlier.mapped().by_number.contains(page))
      return host_.reply(call, wire::Clashes{0, Outcome::kPagesMissing});
    add(earlier.mapped().by_number.at(page));
  }
  add(last_page.items);
  const JobId job = last_page.job;
  if (refuses_to_name(call, job, records)) return;
  // Others may have changed its roots since. It must neither be refused nor fill the gaps.
  const bool is_repeat = std::ranges::any_of(records, [this](const wire::KeyRecord& record) {
    const auto named = by_object().find(record.ref.id);
    return named != by_object().end() && exists(*named);
  });
  if (is_repeat) return host_.reply(call, wire::Clashes{0, Outcome::kSomeExisted});
  if (const auto conflict = conflict_of(job, records))
    return host_.reply(call, wire::Clashes{0, conflict->outcome}, std::array{conflict->clash});
  const bool is_all_new = write_each(job, records, false).empty();
  host_.reply(call, wire::Clashes{0, is_all_new ? Outcome::kAllWritten : Outcome::kSomeExisted});
}

std::optional<KeysPart::Conflict> KeysPart::conflict_of(JobId job, Written records) const {
  struct Root {
    std::uint64_t index;  // Of its first record.
    bool lacks_any = false;
  };
  Map<std::string_view, std::uint64_t> wanted;
  std::map<std::string_view, Root> roots;
  for (std::uint64_t index = 0; index < records.size(); ++index) {
    const wire::In<wire::KeyRecord>& record = records[index];
    const std::string_view key = wire::text_of(record.items);
    const Record* found = find({job, key});
    const Ref& first =
        found != nullptr ? found->ref : records[wanted.emplace(key, index).first->second].ref;
    if (first.size != record.ref.size || first.checksum != record.ref.checksum ||
        copies_of(record.ref.id.owner) > std::max<int>(copies_of(first.id.owner), 1)) {
      return Conflict{Outcome::kOtherBytes, {index, first, {}}};
    }
    wanted.emplace(key, index);
    if (record.root_size == 0) continue;
    Root& root = roots.try_emplace(key.substr(0, record.root_size), Root{index}).first->second;
    root.lacks_any = root.lacks_any || found == nullptr;
  }
  for (const auto& [text, root] : roots) {
    const auto is_in_the_way = [&, lacks_any = root.lacks_any](const Record& record) {
      return exists(record) && (lacks_any || !wanted.contains(std::string_view(record.key)));
    };
    const std::string directory = std::string(text) + '/';
    const auto end = end_of_prefix({job, directory});
    const auto under = std::find_if(records_.lower_bound(Name{job, directory}), end, is_in_the_way);
    const Record* other = under != end ? &*under : find({job, text});
    if (other != nullptr && is_in_the_way(*other))
      return Conflict{Outcome::kOtherKeys, {root.index, other->ref, {}}};
  }
  return std::nullopt;
}

// A loser is not freed here. A repeat could not tell it from a winner that has been freed since.
// But a caller who gives an object again may well have lost with it before, and must hear of that.
std::vector<wire::Clash> KeysPart::write_each(JobId job, Written records, bool are_given) {
  SharesPart& shares = host_.shares();
  std::vector<wire::Clash> clashes;
  std::set<Question> concerned;
  std::vector<ObjectId> named;
  std::vector<ObjectId> replaced;
  for (std::uint64_t index = 0; index < records.size(); ++index) {
    const wire::In<wire::KeyRecord>& record = records[index];
    const Name name{job, wire::text_of(record.items)};
    if (shares.job_of_unfreed(record.ref.id) == JobId{}) {
      if (const Record* first = are_given ? find(name) : nullptr)
        clashes.push_back({index, first->ref, first->tag});
      continue;
    }
    if (const auto first = records_.find(name); first != records_.end()) {
      if (first->object() == record.ref.id) continue;
      if (exists(*first) && first->object() != record.replaces) {
        clashes.push_back({index, first->ref, first->tag});
        continue;
      }
      replaced.push_back(first->object());
      changed_rows_.insert(row_of(first->object()));
      records_.erase(first);
    }
    records_.insert({job, record.ref, record.tag, std::string(name.second)});
    named.push_back(record.ref.id);
    changed_rows_.insert(row_of(record.ref.id));
    find_questions_about(name, concerned);
  }
  shares.change(runs_of_objects(named), runs_of_objects(replaced));
  write_rows();
  for (const Question& question : concerned) {
    if (const auto reply = answer_to(question)) answer(questions_.find(question), *reply);
  }
  return clashes;
}

bool KeysPart::free_unnamed(const Call& call, std::span<const wire::ShareRun> runs) {
  if (runs.size() > wire::kMostShareRuns ||
      !std::ranges::all_of(runs, wire::is_of_objects, &wire::ShareRun::run)) {
    return false;
  }
  std::vector<wire::ShareRun> unnamed;
  for (const auto& [share, run] : runs) {
    const auto [from, to] = bounds_of(share, run);
    std::vector<std::uint64_t> named;
    for (auto next = by_object().lower_bound(from);
         next != by_object().end() && next->object() < to; ++next) {
      named.push_back(next->ref.id.number);
    }
    for (const NumberSet::Run& part : NumberSet::of(named).lacking(run))
      unnamed.push_back({share, part});
  }
  host_.shares().change({}, unnamed);
  host_.reply(call, wire::SharesNoted{});
  return true;
}

bool KeysPart::ask(const Call& call, const wire::In<wire::AskKeys>& request) {
  using What = wire::AskKeys::What;
  const Name name{request.job, wire::text_of(request.items)};
  const bool counts = request.what == What::kAwaitCount || request.what == What::kCount;
  if (request.what == What::kFind) return find_each(call, name);
  if (name.second.size() > kLongestKey || request.what > What::kList ||
      (request.what == What::kList && request.number > name.second.size()) ||
      (counts && request.number == 0)) {
    return false;
  }
  on_cancel(call);
  if (host_.shares().refuses_as_ended(call, request.job)) return true;
  Question question{request.job, std::string(name.second), counts ? request.number : 0};
  const std::optional<Buffer> reply =
      request.what == What::kList ? page_from(name, request.number) : answer_to(question);
  if (reply) {
    host_.send(call.session, call.tag, *reply);
    return true;
  }
  if (request.what == What::kCount) {
    host_.refuse(call, ErrorCode::kTimeout, "there are too few keys so far");
    return true;
  }
  const auto entry = questions_.try_emplace(std::move(question)).first;
  entry->second.emplace(call.session, call.tag);
  waiting_.emplace(CallId{call.session, call.tag}, entry);
  return true;
}

bool KeysPart::find_each(const Call& call, Name names) {
  if (std::ranges::count(names.second, '\0') >= std::ptrdiff_t{wire::kMostItems}) return false;
  if (host_.shares().refuses_as_ended(call, names.first)) return true;
  Buffer records;
  for (auto& [job, rest] = names; !rest.empty();) {
    const std::string_view key = rest.substr(0, rest.find('\0'));
    rest.remove_prefix(std::min(rest.size(), key.size() + 1));
    if (const Record* found = find({job, key}))
      wire::append(records, wire::KeyRecord{found->ref, found->tag}, found->key);
  }
  host_.send(call.session, call.tag, key_page_of(records));
  return true;
}

Buffer KeysPart::page_from(const Name& first, std::size_t prefix_size) const {
  Buffer records;
  const auto end = end_of_prefix({first.first, first.second.substr(0, prefix_size)});
  std::size_t seen = 0;
  for (auto next = records_.lower_bound(first); next != end; ++next) {
    const bool is_full = seen++ == kKeysInStep || records.size() >= kLargestKeyPage;
    if (is_full || exists(*next))
      wire::append(records, wire::KeyRecord{next->ref, next->tag}, next->key);
    if (is_full) return key_page_of(records, true);
  }
  return key_page_of(records);
}

std::optional<Buffer> KeysPart::answer_to(const Question& question) const {
  const Name name{question.job, question.text};
  Buffer records;
  if (question.count == 0) {
    const Record* found = find(name);
    if (found == nullptr) return std::nullopt;
    wire::append(records, wire::KeyRecord{found->ref, found->tag}, found->key);
    return key_page_of(records);
  }
  const auto end = end_of_prefix(name);
  auto next = records_.lower_bound(name);
  if (records_.rank(end) - records_.rank(next) < question.count) return std::nullopt;
  std::uint64_t lacking = unswept_.empty() ? 0 : question.count;
  for (; lacking > 0 && next != end; ++next) lacking -= exists(*next) ? 1 : 0;
  return lacking == 0 ? std::optional(key_page_of(records)) : std::nullopt;
}

// Those whose text is the key or begins it. Going backwards, each text that is not says how much
// shorter the next that is must be.
void KeysPart::find_questions_about(Name name, std::set<Question>& found) const {
  if (questions_.empty()) return;
  Question bound{name.first, std::string(name.second), UINT64_MAX};
  for (auto after = questions_.upper_bound(bound); after != questions_.begin();) {
    const Question& question = (--after)->first;
    if (question.job != name.first) return;
    if (!bound.text.starts_with(question.text)) {
      bound.text.erase(std::ranges::mismatch(bound.text, question.text).in1, bound.text.end());
      after = questions_.upper_bound(bound);
    } else if (question.count > 0 || question.text == name.second) {
      found.insert(question);
    }
  }
}

KeysPart::Questions::iterator KeysPart::answer(Questions::iterator question, Bytes reply) {
  for (const CallId& call : question->second) {
    host_.send(call.first, call.second, reply);
    waiting_.erase(call);
  }
  return questions_.erase(question);
}

void KeysPart::on_cancel(const Call& call) {
  put_off_.erase({call.session, call.tag});
  const auto waiter = waiting_.extract({call.session, call.tag});
  if (!waiter) return;
  waiter.mapped()->second.erase(waiter.key());
  if (waiter.mapped()->second.empty()) questions_.erase(waiter.mapped());
}

void KeysPart::on_closed(const Call& last) {
  put_off_.erase(put_off_.lower_bound({last.session, 0}),
                 put_off_.upper_bound({last.session, UINT64_MAX}));
  auto next = waiting_.lower_bound({last.session, 0});
  while (next != waiting_.end() && next->first.first == last.session)
    on_cancel({last.session, (next++)->first.second});
}

void KeysPart::on_job_ended(JobId job) {
  std::erase_if(groups_, [&](const auto& group) { return group.second.job == job; });
  Buffer refusal;
  wire::append(refusal, wire::CatalogRefusal{ErrorCode::kJobEnded},
               std::string_view("the job has ended"));
  auto next = questions_.lower_bound({job, {}, 0});
  while (next != questions_.end() && next->first.job == job) next = answer(next, refusal);
}

void KeysPart::on_freed(OwnerId share, const NumberSet::Run& run) {
  const auto bounds = bounds_of(share, run);
  const auto first = by_object().lower_bound(bounds.first);
  if (!unindexed_.empty() || (first != by_object().end() && first->object() < bounds.second))
    unswept_.push_back(bounds);
  for (auto next = groups_.lower_bound(bounds.first);
       next != groups_.end() && next->first < bounds.second;) {
    const bool is_freed = host_.shares().job_of_unfreed(next->first) == JobId{};
    next = is_freed ? groups_.erase(next) : std::next(next);
  }
}

void KeysPart::flush() {
  if (!unindexed_.empty()) return index_some();
  for (std::size_t seen = 0; seen < kKeysInStep && !unswept_.empty(); ++seen) {
    auto& [from, to] = unswept_.front();
    const auto next = by_object().lower_bound(from);
    if (next == by_object().end() || next->object() >= to) {
      unswept_.pop_front();
      continue;
    }
    from.number = next->ref.id.number + 1;
    if (exists(*next)) continue;
    changed_rows_.insert(row_of(next->object()));
    by_object().erase(next);
  }
  write_rows();
}

}  // namespace plasmid::catalog
