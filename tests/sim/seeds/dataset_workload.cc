#include "sim/seeds/dataset_workload.h"

#include "base/timeouts.h"

namespace plasmid::sim {

DatasetWorkload::DatasetWorkload(World& world, Machines& machines, Workload& workload)
    : world_(world),
      run_(world.run),
      dice_(run_.dice),
      machines_(machines),
      workload_(workload),
      menu_(dice_) {
  for (int i = 0; i < 3; ++i) paths_.push_back(&add(0));
  const auto offer = [this](std::uint64_t weight, std::function<void(DatasetCalls&)> act) {
    menu_.add(weight, [this, act] {
      workload_.with_client([&](Client& client) { act(client.datasets()); });
    });
  };
  const auto put = [this](DatasetCalls& calls) {
    const std::size_t copies = std::min<std::size_t>(dice_.among({1, 2, 2, 3}), machines_.size());
    calls.put(add(static_cast<std::uint8_t>(copies)));
  };
  offer(6, put);
  offer(8, [=, this](DatasetCalls& calls) {
    DatasetRecord* dataset = any_named();
    dataset != nullptr ? calls.open(*dataset) : put(calls);
  });
  offer(4, [this](DatasetCalls& calls) { calls.open(*dice_.any_of(paths_)); });
  offer(2, [this](DatasetCalls& calls) {
    if (const DatasetRecord* dataset = any_named()) calls.free(*dataset);
  });
  offer(6, [](DatasetCalls& calls) { calls.close_any(); });
  offer(2, [this](DatasetCalls& calls) { calls.drain(dice_.below(3 * kTicksPerTimeout)); });
  menu_.add(2, [this] {
    DatasetRecord* dataset = any_named();
    open_everywhere(dataset != nullptr && dice_.one_in(2) ? *dataset : *dice_.any_of(paths_));
  });
}

DatasetRecord& DatasetWorkload::add(std::uint8_t copies) {
  const std::uint64_t largest = run_.scenario.largest_object / 2;
  const std::uint64_t least = run_.scenario.kind == Kind::kDatasetSpills ? largest / 4 : kPage;
  return world_.datasets.add(dice_.spread(least, largest), copies);
}

void DatasetWorkload::overfill() {
  for (std::size_t left = 3 * machines_.size(); left > 0; --left) {
    any_new_worker().datasets().put(add(2));
    await_answers(100 * run_.scenario.timeout);
  }
}

DatasetRecord* DatasetWorkload::any_named() {
  std::vector<DatasetRecord*> named;
  for (DatasetRecord& dataset : world_.datasets.records()) {
    if (dataset.is_named) named.push_back(&dataset);
  }
  if (named.empty()) return nullptr;
  DatasetRecord* chosen = dice_.any_of(named);
  const auto holder = std::next(chosen->holders.begin(), dice_.below(chosen->holders.size()));
  run_.after({}, [this, node = holder->first] { workload_.on_involved(node); });
  return chosen;
}

void DatasetWorkload::open_everywhere(DatasetRecord& dataset) {
  const Duration spread = dice_.spread(std::chrono::microseconds(100), run_.scenario.tick());
  for (std::size_t left = std::min<std::size_t>(machines_.size(), 12); left > 0; --left) {
    run_.after(dice_.up_to(spread), [this, &dataset] {
      workload_.with_client([&](Client& client) { client.datasets().open(dataset); });
    });
  }
}

Client& DatasetWorkload::any_new_worker() {
  while (true) {
    if (const auto& machine = dice_.any_of(machines_)) return machine->add_client();
  }
}

void DatasetWorkload::close_all() {
  for (const auto& machine : machines_) {
    if (!machine) continue;
    for (const auto& client : machine->clients()) {
      if (!client->is_usable() && !client->is_dead())
        client->die();  // Its datasets outlast close().
      while (client->is_usable() && client->datasets().close_any()) {
      }
    }
  }
}

void DatasetWorkload::await_answers(Duration patience) {
  run_.advance(run_.scenario.tick());
  if (run_.advance_until([this] { return world_.datasets.unanswered().empty(); }, patience)) return;
  run_.violate("10d progress", "{} hangs", world_.datasets.unanswered());
}

std::string DatasetWorkload::unrepaired() {
  const auto primaries = std::make_shared<std::map<wire::DatasetKey, std::uint64_t>>();
  Client& lister = (*std::ranges::find_if(machines_, [](const auto& at) {
                     return at != nullptr;
                   }))->add_client();
  lister.datasets().list(
      [primaries](const wire::DatasetCopy& copy) { (*primaries)[copy.key] += copy.is_primary; });
  run_.advance(run_.scenario.timeout);
  const auto is_whole = [](NodeId, const DatasetRecord::Holder& at) { return at.images > 0; };
  for (const DatasetRecord& dataset : world_.datasets.records()) {
    const std::uint64_t images = dataset.count_holders(is_whole);
    const std::uint64_t count = std::min(images, (*primaries)[dataset.key]);
    if (!dataset.is_live() || images == 0 || count >= dataset.key.copies) continue;
    return fmt::format("{} has {} primaries", dataset.name, count);
  }
  return {};
}

void DatasetWorkload::wind_down(Duration patience) {
  const Duration timeout = run_.scenario.timeout;
  close_all();
  run_.advance(3 * timeout);  // Which also ends every drain's call.
  world_.datasets.judge_the_ended();
  workload_.end_drains();
  // A full store may take no copy.
  for (const Time end = run_.now() + patience;
       run_.scenario.is_roomy() && run_.violation().empty();) {
    const std::string lacking = unrepaired();
    if (lacking.empty()) break;
    if (run_.now() > end) run_.violate("10d repair", "{}", lacking);
  }
  for (DatasetRecord& dataset : world_.datasets.records()) {
    if (!dataset.is_live() && !dataset.key.is_path()) continue;
    any_new_worker().datasets().open(dataset);
    await_answers(patience);
    close_all();
  }
  for (const DatasetRecord& dataset : world_.datasets.records()) {
    if (!dataset.key.is_path()) any_new_worker().datasets().free(dataset);
  }
  await_answers(patience);
  run_.advance(3 * timeout + run_.scenario.tick());
  world_.datasets.judge_the_ended();
}

}  // namespace plasmid::sim
