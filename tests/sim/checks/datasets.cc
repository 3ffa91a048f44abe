#include "sim/checks/datasets.h"

#include <ranges>

#include "sim/engine/describe.h"
#include "wire/dataset_names.h"
#include "wire/job_calls.h"
#include "wire/worker_messages.h"

namespace plasmid::sim {

using Holder = DatasetRecord::Holder;

bool is_about_images(const wire::Message& request) {
  if (const auto ask = request.as<wire::AskShare>()) return ask->job == wire::kDatasetJob;
  if (!wire::Kinds<wire::Free, wire::Replicate>::include(request)) return false;
  const auto route = load<wire::Route>(request.body);
  return route.kind == RefKind::kOfJob && wire::has_images(route.owner);
}

DatasetRecord& DatasetChecks::add(std::uint64_t size, std::uint8_t copies) {
  wire::DatasetKey key{copies};
  for (std::uint8_t& byte : key.digest) byte = static_cast<std::uint8_t>(run_.dice.below(256));
  // No two have the same size, so their bytes tell them apart.
  const auto has_size = [&](const DatasetRecord& other) { return other.content.size() == size; };
  for (size = round_up(size, kPage); std::ranges::any_of(records_, has_size);) size += kPage;
  const std::string name = fmt::format("d{:02x}{:02x}/{}", key.digest[0], key.digest[1], copies);
  return records_.emplace_back(DatasetRecord{name, key, Content(size, run_.dice)});
}

DatasetRecord& DatasetChecks::at(const wire::DatasetKey& key) {
  return *std::ranges::find(records_, key, &DatasetRecord::key);
}

std::string DatasetChecks::name_of(const Call& call) {
  constexpr std::array kNames{"put", "open", "open", "free"};
  return fmt::format("the {} of {} by {} on n{} at {:.6f}",
                     kNames.at(static_cast<std::size_t>(call.kind)), call.dataset.name,
                     short_name(call.worker), call.node, seconds(call.start));
}

void DatasetChecks::on_request(NodeId node, OwnerId worker, const wire::Message& message) {
  const auto begin = [&](Call::Kind kind, wire::Tag tag, DatasetRecord& dataset) {
    calls_.emplace(std::pair(worker, tag), Call{kind, dataset, node, worker, run_.now()});
  };
  if (const auto open = message.as<wire::OpenDataset>()) {
    const Call::Kind of_name = open->items.empty() ? Call::Kind::kOpenName : Call::Kind::kPut;
    begin(open->key.is_path() ? Call::Kind::kOpenPath : of_name, open->tag, at(open->key));
  } else if (const auto free = message.as<wire::FreeDataset>()) {
    begin(Call::Kind::kFree, free->tag, at(free->key));
    at(free->key).is_free_asked = true;
  } else if (const auto undo = message.as<wire::Free>(); undo && is_about_images(message)) {
    end(at(wire::name_of({undo->route.owner, undo->items.front()}, undo->route.node)), node);
  } else if (const auto cancel = message.as<wire::Cancel>()) {
    calls_.erase({worker, cancel->tag});
  }
}

void DatasetChecks::end(DatasetRecord& dataset, NodeId node) {
  dataset.is_free_asked = true;
  dataset.ended = run_.now();
  dataset.ended_on = node;
}

void DatasetChecks::on_reply(OwnerId worker, const wire::Message& message) {
  if (calls_.empty() ||
      (!wire::ReplyKinds::include(message) && !wire::DatasetReplyKinds::include(message))) {
    return;
  }
  const auto found = calls_.find({worker, load<wire::Tag>(message.body)});
  if (found == calls_.end()) return;
  Call& call = found->second;
  if (call.is_answered) return run_.violate("10d once", "{} is answered twice", name_of(call));
  if (message.kind == wire::LoadDataset::kKind) {
    judge_load(call);
    call.is_loading = true;
    return;
  }
  ErrorCode code{};
  if (const auto rejected = message.as<wire::Rejected>()) code = ErrorCode(rejected->code);
  if (const auto done = message.as<wire::Done>()) {
    code = done->items.empty() ? ErrorCode::kStoreFull : done->items.front().failure.code;
  }
  const bool has_failed = code != ErrorCode{};
  const bool needs_copies = call.kind == Call::Kind::kPut && call.dataset.key.copies > 1;
  if (!has_failed && needs_copies && !std::exchange(call.is_sealed, true)) return;
  call.is_answered = true;
  if (has_failed || call.kind == Call::Kind::kFree) judge_time(call);
  has_failed ? judge_failure(call, code) : judge_success(call);
}

// A put whose worker ends before its node has answered gives no name to anybody.
void DatasetChecks::on_worker_ended(OwnerId worker) {
  std::erase_if(calls_, [&](const auto& entry) {
    const Call& call = entry.second;
    if (call.worker == worker && call.kind == Call::Kind::kPut && !call.is_answered) {
      end(call.dataset, call.node);
    }
    return call.worker == worker;
  });
}

void DatasetChecks::on_node_died(NodeId node) {
  died_[node] = run_.now();
  for (DatasetRecord& dataset : records_) {
    const auto found = dataset.holders.find(node);
    if (found == dataset.holders.end() || found->second.images == 0) continue;
    found->second = {0, found->second.since, run_.now(), true};
  }
}

DatasetRecord* DatasetChecks::on_installed(NodeId node, Bytes image) {
  for (DatasetRecord& dataset : records_) {
    if (dataset.content.size() != image.size() || !dataset.content.is_at(image)) continue;
    run_.note("n{} installs {}", node, dataset.name);
    Holder& holder = dataset.holders[node];
    if (holder.images++ == 0) holder = {1, run_.now(), kNever, holder.died_with_it};
    return &dataset;
  }
  run_.violate("1a right bytes", "n{} installs an image that is no dataset's", node);
  return nullptr;
}

// Nobody can know of a death at once, so the copies that died count too.
void DatasetChecks::on_removed(NodeId node, DatasetRecord& dataset) {
  run_.note("n{} removes {}", node, dataset.name);
  Holder& mine = dataset.holders.at(node);
  if (--mine.images == 0) mine.until = run_.now();
  const auto counts = [](NodeId, const Holder& at) { return at.images > 0 || at.died_with_it; };
  if (!dataset.is_live() || dataset.count_holders(counts) >= dataset.key.copies) return;
  run_.violate("10e primary kept", "n{} drops {}, which has too few copies", node, dataset.name);
}

// One that is fetched anew stays on disk meanwhile.
void DatasetChecks::take_spilled(NodeId node, const Store& store) {
  for (DatasetRecord& dataset : records_) {
    const auto here = dataset.holders.find(node);
    if (dataset.key.is_path() || here == dataset.holders.end()) continue;
    const Copy* copy = store.find(wire::named_by(dataset.key).id());
    const bool is_on_disk =
        copy != nullptr && (copy->storage().is_spilled() || store.is_fetched_anew(*copy));
    if (std::exchange(here->second.is_on_disk, is_on_disk) == is_on_disk) continue;
    if (is_on_disk) run_.note("n{} has spilled {}", node, dataset.name);
    if (is_on_disk) ++here->second.images;
    if (!is_on_disk) on_removed(node, dataset);
  }
}

void DatasetChecks::on_failed_read(NodeId node) {
  for (DatasetRecord& dataset : records_) {
    const auto here = dataset.holders.find(node);
    if (here != dataset.holders.end() && here->second.is_on_disk)
      here->second.read_failed_at = run_.now();
  }
}

// 10b holds while nodes answer promptly.
void DatasetChecks::judge_load(const Call& call) {
  if (call.kind != Call::Kind::kOpenPath) return;
  const Time since = call.start - (3 * run_.scenario.timeout);
  if (outages_.last_trouble() >= since) return;
  for (const auto& [node, holder] : call.dataset.holders) {
    // One that is being evicted is removed a moment later.
    if (holder.images == 0 || holder.since >= call.start || !run_.scenario.is_roomy()) continue;
    run_.violate("10b read once", "{} loads what n{} has", name_of(call), node);
  }
  for (const auto& [key, other] : calls_) {
    if (&other == &call || &other.dataset != &call.dataset) continue;
    if (!other.is_loading || other.is_answered) continue;
    run_.violate("10b read once", "{} loads beside {}", name_of(call), name_of(other));
  }
}

void DatasetChecks::judge_success(const Call& call) {
  DatasetRecord& dataset = call.dataset;
  if (call.kind == Call::Kind::kFree) return end(dataset, run_.scenario.catalog());
  if (call.kind != Call::Kind::kPut) return;
  dataset.saved = run_.now();
  const auto counts = [](NodeId, const Holder& at) { return at.images > 0 || at.died_with_it; };
  if (dataset.count_holders(counts) >= dataset.key.copies) return;
  run_.violate("10d copies", "{} succeeds with too few copies", name_of(call));
}

bool DatasetChecks::is_within_reach(const Call& call, NodeId node) const {
  return outages_.longest_break({call.node, node}, call.start) < run_.scenario.timeout / 2;
}

// Those that have been in service, and in touch with the caller's, since well before the call.
std::uint64_t DatasetChecks::count_sound_nodes(const Call& call) const {
  const Time since = call.start - run_.scenario.timeout;
  const auto is_sound = [&](NodeId node) {
    return !primaries_.was_draining(node, since) &&
           outages_.longest_break({call.node, node}, since) == Duration{};
  };
  if (!is_sound(call.node)) return 0;
  return std::ranges::count_if(std::views::iota(NodeId{0}, run_.scenario.nodes), is_sound);
}

void DatasetChecks::judge_failure(const Call& call, ErrorCode code) {
  const DatasetRecord& dataset = call.dataset;
  if (code == ErrorCode::kStoreFull && !run_.scenario.is_roomy()) return;
  const auto could_serve = [&](NodeId node, const Holder& at) {
    return at.images > 0 && at.since <= call.start && at.read_failed_at < call.start &&
           is_within_reach(call, node);
  };
  const auto is_away = [&](NodeId node) { return !is_within_reach(call, node); };
  bool has_cause = false;
  if (call.kind == Call::Kind::kOpenName) {
    has_cause = dataset.is_free_asked || dataset.count_holders(could_serve) == 0;
  } else if (call.kind == Call::Kind::kPut) {
    // A loader that is paused for long loses its room.
    const Path own{call.node, call.node, call.worker};
    has_cause =
        count_sound_nodes(call) < dataset.key.copies ||
        (is_away(run_.scenario.catalog()) && count_sound_nodes(call) < run_.scenario.nodes) ||
        outages_.longest_break(own, call.start) >= run_.scenario.timeout / 2;
  } else if (call.kind == Call::Kind::kFree) {
    // A put that got no number has only the name that the workload made up.
    has_cause = code == ErrorCode::kInvalidArgument ? !dataset.has_number
                                                    : is_away(run_.scenario.catalog());
  }
  if (has_cause) return;
  run_.violate(call.kind == Call::Kind::kOpenPath ? "10c path opens" : "10d no false error",
               "{} gives {}, without cause", name_of(call), plasmid::name_of(code));
}

// A free has a timeout from its start, and an open from when the last copy went out of reach.
void DatasetChecks::judge_time(const Call& call) {
  if (call.kind != Call::Kind::kFree && call.kind != Call::Kind::kOpenName) return;
  Time since = call.start;
  for (const auto& [node, holder] : call.dataset.holders) {
    if (call.kind == Call::Kind::kFree) break;
    since = std::max(since, std::min(holder.until, outages_.broken_since({call.node, node})));
  }
  const Time long_ago = run_.now() - run_.scenario.timeout;
  if (since >= long_ago || outages_.last_backlog(call.node) >= long_ago) return;
  if (outages_.longest_break({call.node, call.node}, long_ago) > Duration{}) return;
  if (call.kind == Call::Kind::kOpenName && !run_.scenario.is_roomy()) return;
  run_.violate("10d deadline", "{} is late", name_of(call));
}

void DatasetChecks::judge_drained(NodeId node, Time began) {
  for (const DatasetRecord& dataset : records_) {
    const auto here = dataset.holders.find(node);
    if (!dataset.is_live() || here == dataset.holders.end()) continue;
    if (here->second.images == 0) continue;
    // One that was read or put during the drain needs only to have been somewhere else too.
    const bool is_late = here->second.since > began || dataset.saved > began;
    const auto counts = [&](NodeId other, const Holder& at) {
      return other != node && at.until >= began;
    };
    if (dataset.count_holders(counts) >= (is_late ? 1U : dataset.key.copies)) continue;
    run_.violate("10d drained", "n{} is said to be drained, and {} lacks copies", node,
                 dataset.name);
  }
}

void DatasetChecks::judge_the_ended() {
  const Time long_ago = run_.now() - (3 * run_.scenario.timeout);
  for (const DatasetRecord& dataset : records_) {
    if (dataset.ended >= long_ago) continue;
    if (dataset.ended_on != run_.scenario.catalog() && died_[dataset.ended_on] >= dataset.ended)
      continue;
    for (const auto& [node, holder] : dataset.holders) {
      if (holder.images == 0) continue;
      run_.violate(dataset.is_named ? "10d freed" : "10d leaves nothing", "n{} still has {}", node,
                   dataset.name);
    }
  }
}

std::string DatasetChecks::unanswered() const {
  for (const auto& [key, call] : calls_) {
    if (call.is_answered) continue;
    const Path own{call.node, call.node,
                   call.is_loading ? std::optional(call.worker) : std::nullopt};
    if (outages_.broken_since(own) == kNever) return name_of(call);
  }
  return {};
}

}  // namespace plasmid::sim
