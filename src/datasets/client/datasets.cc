// A worker's calls on datasets. Only a worker ever reads a master copy, with its own permissions.
#include <fmt/format.h>

#include <map>

#include "client/client_state.h"
#include "client/put/new_objects.h"
#include "client/session.h"
#include "datasets/client/buckets.h"
#include "datasets/client/dataset_state.h"
#include "datasets/client/node_tree.h"
#include "datasets/client/source_tree.h"
#include "os/accounts.h"
#include "os/dataset_home.h"
#include "os/process.h"
#include "wire/dataset_messages.h"
#include "wire/dataset_names.h"

namespace plasmid {

namespace {

using Opened = std::unique_ptr<Dataset::State>;
using Purpose = SourceTree::Purpose;

constexpr std::string_view kKeptChanging = "it kept changing while it was being read";
constexpr int kMostLoads = 3;
constexpr int kMostTriesToKeep = 5;
constexpr Duration kBetweenReports = std::chrono::milliseconds(20);

Error about(std::string_view source, Error error) {
  error.message = fmt::format("{}: {}", source, error.message);
  return error;
}

Result<wire::DatasetKey> parse_name(std::string_view name) {
  if (const auto key = wire::DatasetKey::parse(name)) return *key;
  return fail(ErrorCode::kInvalidArgument, fmt::format("'{}' is not the name of a dataset", name));
}

// Puts that are sealed together.
struct PutBatch {
  std::uint32_t number = os::unpredictable<std::uint32_t>() | 1;
  bool has_more = false;
  std::vector<wire::Outcome> outcomes;  // Once the last has been sealed.
};

// One call's requests for a dataset, and its loads.
class Opener {
 public:
  Opener(Client& client, std::shared_ptr<Session> session, std::string_view source,
         Deadline& deadline, bool verify = true)
      : client_(client),
        session_(std::move(session)),
        source_(source),
        deadline_(deadline),
        verify_(verify) {}

  Result<Opened> open_name(const wire::DatasetKey& key) { return open(key, nullptr); }

  Result<Opened> open_url() {
    for (int load = 0; load < kMostLoads; ++load) {
      Result<Opened> opened =
          scan_bucket().and_then([&](const BucketSource& it) { return open(it.key(), &it); });
      if (!opened || *opened) return opened;
    }
    return refuse(source_, kKeptChanging);
  }

  // A master copy that keeps changing is handed over as it is, as a tool would find it anyway.
  Result<Opened> open_path(const OpenTerms& terms) {
    const uid_t node_user = session_->node_user();
    const bool is_owner = geteuid() == node_user && !os::stands_for_many_users(node_user);
    for (int load = 0; load < kMostLoads; ++load) {
      Result<SourceTree> tree = scan(is_owner ? Purpose::kPath : Purpose::kPathOfMember);
      if (!tree) return fail(tree.error());
      if (tree->is_torn()) continue;
      Result<Opened> opened = open_scanned(*tree, terms);
      if (opened && !*opened) continue;
      if (opened) (*opened)->master = std::move(*tree);
      return opened;
    }
    return without_copy(std::string(kKeptChanging));
  }

  // Makes the first copy, and fills in the id of `ref`.
  Result<Opened> put(Ref& ref, const Saving& saving, const std::string& label, Unclaimed& unclaimed,
                     PutBatch& batch) {
    batch_ = &batch;
    const auto put_scanned = [&](auto source) -> Result<Opened> {
      if (!label.empty()) source.set_label(label.substr(0, wire::kLongestLabel));
      const Result<> named = name_in_job(*session_, std::span(&ref, 1), saving, deadline_);
      if (!named) return fail(about(source_, named.error()));
      unclaimed.add(std::span(&ref, 1));
      return ask(wire::name_of(ref.id, ref.owner_node), &source);
    };
    const auto put_tree = [&](SourceTree tree) {
      return tree.is_torn() ? Opened() : put_scanned(std::move(tree));
    };
    for (int load = 0; load < kMostLoads; ++load) {
      Result<Opened> sealed = is_bucket_url(source_) ? scan_bucket().and_then(put_scanned)
                                                     : scan(Purpose::kPut).and_then(put_tree);
      if (!sealed || *sealed) return sealed;
      abandon(*session_, std::span(&ref.id, 1));
    }
    return refuse(source_, kKeptChanging);
  }

 private:
  Result<Opened> open_scanned(const SourceTree& tree, const OpenTerms& terms) {
    std::string why_not = terms.objection ? terms.objection(tree) : "";
    if (why_not.empty()) why_not = tree.why_no_copy();
    if (why_not.empty() && session_->has_other_shm()) why_not = kHasOtherShm;
    if (!why_not.empty()) return without_copy(why_not);
    Result<Opened> opened = open(terms.has_dated_key ? tree.dated_key() : tree.key(), &tree);
    if (opened || !terms.objection) return opened;
    const ErrorCode code = opened.error().code;
    if (code != ErrorCode::kStoreFull && code != ErrorCode::kSystem) return opened;
    return without_copy(opened.error().message);
  }

  Result<BucketSource> scan_bucket() {
    return BucketSource::scan(client_, source_, session_->capacity(), deadline_);
  }

  Result<SourceTree> scan(Purpose purpose) {
    return SourceTree::scan(source_, {purpose, session_->capacity(), session_->node_group()},
                            steps_within(deadline_, source_));
  }

  Opened without_copy(std::string why) const {
    auto dataset = std::make_unique<Dataset::State>(session_);
    dataset->why_no_copy = std::move(why);
    return dataset;
  }

  // Null if the master copy changed while it was being read.
  Result<Opened> open(const wire::DatasetKey& key, const DatasetSource* tree) {
    // The node removes a tree to which files have been added, unless somebody has locked it by
    // then.
    for (int tries = 1;; ++tries) {
      Result<Opened> opened = ask(key, tree);
      if (!opened || !*opened) return opened;
      const Result<> kept = keep(**opened);
      if (kept) return opened;
      if (tries == kMostTriesToKeep) return fail(blame_node_if_gone(kept.error()));
      verify_ = true;  // Only a check finds the new tree, or makes one.
    }
  }

  // As open(), but without the lock.
  Result<Opened> ask(const wire::DatasetKey& key, const DatasetSource* tree) {
    auto dataset = std::make_unique<Dataset::State>(session_);
    dataset->name = key;
    Call& call = dataset->call;
    const wire::Shape shape = tree != nullptr ? tree->manifest().plan().shape : wire::Shape();
    if (tree != nullptr && !shape.is_sound()) {
      return fail(ErrorCode::kStoreFull, source_ + " is larger than any store");
    }
    wire::OpenDataset request{0, key, shape.unpacked_bytes, verify_ ? 1U : 0U};
    if (batch_ != nullptr) {
      request.batch = batch_->number;
      request.has_more = batch_->has_more ? 1 : 0;
    }
    call.send(request, shape.parts);
    while (true) {
      const Result<wire::Message> reply = call.wait(deadline_);
      if (!reply) return fail(about(source_, reply.error()));
      if (const auto sealed = reply->as<wire::Done>(); sealed && batch_ != nullptr) {
        batch_->outcomes.assign(sealed->items.begin(), sealed->items.end());
        return dataset;
      }
      if (const auto opened = reply->as<wire::DatasetOpened>()) {
        dataset->root = std::string(opened->items.begin(), opened->items.end());
        dataset->entries = opened->entries;
        return dataset;
      }
      const auto order = reply->as<wire::LoadDataset>();
      if (!order || tree == nullptr)
        return fail(ErrorCode::kSystem, "the node's reply does not fit");
      const Result<bool> is_sound = load(*tree, {order->items.begin(), order->items.end()}, call);
      if (!is_sound) return fail(blame_node_if_gone(is_sound.error()));
      if (!*is_sound) return nullptr;
    }
  }

  // A node's files go when it ends, which this process may notice before its socket closes.
  Error blame_node_if_gone(Error error) {
    if (error.code != ErrorCode::kSystem) return error;
    Call call(*session_);
    call.send(wire::AskStats{});
    const Result<wire::Message> reply = call.wait(deadline_);
    const bool is_gone = !reply && reply.error().code == ErrorCode::kNodeUnreachable;
    return is_gone ? about(source_, reply.error()) : error;
  }

  // A path from the node is checked before it is used. The node may be another user's, and its
  // directory may have been replaced by a third user's.
  Result<os::DatasetHome> home_of(const std::filesystem::path& directory) const {
    return os::DatasetHome::open(directory.parent_path(), session_->node_user());
  }

  Result<> keep(Dataset::State& dataset) const {
    if (session_->has_other_shm()) return make_stand_in(dataset, deadline_);
    const std::filesystem::path& root = dataset.root;
    const Result<os::DatasetHome> home = home_of(root.parent_path());
    if (!home) return fail(about(source_, home.error()));
    dataset.lock = home->keep(root.parent_path().filename());
    return dataset.lock ? Result<>() : os::last_error("open " + root.string());
  }

  Result<bool> load(const DatasetSource& tree, const std::filesystem::path& directory, Call& call) {
    DatasetSource::Destination to{directory, nullptr, session_->file_desk(), session_->timeout()};
    const Result<os::DatasetHome> home = home_of(directory);
    if (!home && !session_->has_other_shm()) return fail(about(source_, home.error()));
    if (home) to.home = &*home;
    Time next_report;
    std::uint64_t unreported = 0;
    const SourceTree::Step step = [&](std::uint64_t bytes) -> Result<> {
      unreported += bytes;
      if (os::now() < next_report) return {};
      if (!tree.has_only_waited() || unreported > 0)
        call.send(wire::DatasetProgress{0, std::exchange(unreported, 0), 0});
      Result<> usable =
          session_->check_usable().and_then([this] { return check_deadline(deadline_, source_); });
      if (usable) next_report = os::now() + kBetweenReports;
      return usable;
    };
    Result<bool> is_sound = tree.copy_to(to, step);
    if (is_sound && *is_sound) call.send(wire::DatasetProgress{0, unreported, 1});
    return is_sound;
  }

  Client& client_;
  std::shared_ptr<Session> session_;
  std::string source_;
  Deadline& deadline_;
  bool verify_;
  PutBatch* batch_ = nullptr;
};

Result<> check_put(const Session& session, std::size_t paths, const DatasetOptions& options) {
  if (options.label.size() > wire::kLongestLabel) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("a label has at most {} bytes", wire::kLongestLabel));
  }
  if (paths > wire::kMostItems) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("at most {} datasets are saved together; put their directory instead",
                            wire::kMostItems));
  }
  return check_copies(session, options.copies.value_or(1));
}

}  // namespace

bool is_dataset_name(std::string_view text) { return wire::DatasetKey::parse(text).has_value(); }

Result<Opened> open_dataset(Client& client, std::shared_ptr<Session> session,
                            const std::string& source, Deadline& deadline, const OpenTerms& terms) {
  Opener opener(client, std::move(session), source, deadline, terms.verify);
  if (const auto key = wire::DatasetKey::parse(source)) return opener.open_name(*key);
  if (is_bucket_url(source)) return opener.open_url();
  Result<Opened> opened = opener.open_path(terms);
  std::error_code ignored;  // The scan has made it absolute before.
  if (opened) (*opened)->given = std::filesystem::absolute(source, ignored);
  return opened;
}

Result<bool> has_sound_copy(const Dataset::State& dataset, Deadline& deadline) {
  Call call(*dataset.session);
  call.send(wire::OpenDataset{.tag = 0, .key = dataset.name, .verify = 1, .only_checks = 1});
  const auto reply = call.wait_for_whole<wire::DatasetOpened>(deadline);
  if (!reply && (deadline.check() || reply.error().code == ErrorCode::kNodeUnreachable)) {
    return fail(reply.error());
  }
  const bool is_sound = reply && std::ranges::equal(reply->items, dataset.root.native());
  call.cancel();
  return is_sound;
}

Result<Dataset> Client::open_dataset(const std::string& source, const Wait& wait, bool verify) {
  Deadline deadline(wait);
  return plasmid::open_dataset(*this, state_->session(wait), source, deadline, {.verify = verify})
      .map([](Opened opened) { return Dataset(std::move(opened)); });
}

Result<std::string> Client::put_dataset(const std::string& path, const DatasetOptions& options) {
  return put_datasets(std::span(&path, 1), options).map([](auto names) { return names.front(); });
}

// All are loaded first, and then sealed, copied and committed together.
Result<std::vector<std::string>> Client::put_datasets(std::span<const std::string> paths,
                                                      const DatasetOptions& options) {
  const auto session = state_->session(options.wait);
  if (auto possible = check_put(*session, paths.size(), options); !possible) {
    return fail(possible.error());
  }
  const Saving saving{wire::kDatasetJob, options.copies.value_or(kDefaultCopies), options.label,
                      options.copies.value_or(1)};
  Deadline deadline(options.wait);
  Unclaimed unclaimed(*session);
  std::vector<Result<Ref>> made;
  std::vector<ObjectId> ids;
  std::vector<std::string> names;
  std::vector<Opened> loaded;
  PutBatch batch;
  // The node's success may have been on its way, and a node that has stopped cannot take it back.
  const auto fail_with_names = [&](Error error, bool may_stop = false) {
    if (!batch.has_more && (may_stop || !session->check_usable())) {
      error.message += fmt::format("; if `plasmid ls` shows {}, free it", fmt::join(names, " or "));
    }
    return fail(error);
  };
  for (const std::string& path : paths) {
    Ref& ref = *made.emplace_back(Ref());
    batch.has_more = made.size() < paths.size();
    const bool has_own_label = options.label.empty() && ids.size() < options.labels.size();
    const std::string& label = has_own_label ? options.labels[ids.size()] : options.label;
    Result<Opened> one =
        Opener(*this, session, path, deadline).put(ref, saving, label, unclaimed, batch);
    if (!one && ref.id == ObjectId{}) return fail(one.error());
    ids.push_back(ref.id);
    names.push_back(wire::name_of(ref.id, ref.owner_node).to_string());
    if (!one) return fail_with_names(one.error());
    loaded.push_back(std::move(*one));
  }
  if (batch.outcomes.size() != ids.size())
    return fail(ErrorCode::kSystem, "the node's reply does not fit");
  for (std::size_t i = 0; i < ids.size(); ++i) {
    if (const Failure& failure = batch.outcomes[i].failure) {
      return fail_with_names(
          about(paths[i], wire::about_dataset(describe(failure, ids[i]), ids[i])),
          failure.code == ErrorCode::kNodeUnreachable);
    }
  }
  loaded.clear();
  make_copies(*session, made, saving, deadline);
  // If one has failed, the caller gets no name, so `unclaimed` must free the others.
  if (std::ranges::all_of(made, &Result<Ref>::has_value)) unclaimed.claim(made);
  for (std::size_t i = 0; i < made.size(); ++i) {
    if (!made[i])
      return fail_with_names(about(paths[i], wire::about_dataset(made[i].error(), ids[i])));
  }
  return names;
}

Result<> Client::free_dataset(std::string_view name, const Wait& wait) {
  const auto session = state_->session(wait);
  const Result<wire::DatasetKey> key = parse_name(name);
  if (!key) return fail(key.error());
  Deadline deadline(wait);
  Call call(*session);
  call.send(wire::FreeDataset{0, *key});
  const auto done = call.wait_for_whole<wire::Done>(deadline);
  if (!done) return fail(done.error());
  if (done->items.empty()) {
    return fail(ErrorCode::kStoreFull, "the node has no memory left for more frees at once");
  }
  if (!done->items.front().failure) return {};
  return fail(not_sent(done->items.front().failure));
}

}  // namespace plasmid
