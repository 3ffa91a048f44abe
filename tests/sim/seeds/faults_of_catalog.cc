// What goes wrong with the catalog. To the checks, each fault is an outage of the catalog's host.
#include "catalog/machine.h"
#include "catalog/streams.h"
#include "sim/seeds/faults.h"

namespace plasmid::sim {

void Faults::add_faults_of_catalog() {
  const auto add = [this](std::uint64_t weight, void (Faults::*fault)(Duration)) {
    menu_.add(weight, [this, fault] {
      if (!has_catalog_fault_) (this->*fault)(any_length());
    });
  };
  add(6, &Faults::kill_catalog);
  add(3, &Faults::pause_catalog);
  add(4, &Faults::cut_catalog);
  add(2, &Faults::fill_catalogs_disk);
  add(3, &Faults::swap_catalogs_directory);
  run_.after(dice_.up_to(run_.scenario.storm), [this] { backup_ = world_.catalog_host.disk; });
}

void Faults::stop_catalog(Duration length, std::function<void()> undo) {
  has_catalog_fault_ = true;
  suffer({Outage::Kind::kStopped, run_.scenario.catalog()}, length, [this, undo = std::move(undo)] {
    has_catalog_fault_ = false;
    undo();
  });
}

Outage Faults::cut_from_catalog(const std::function<bool()>& takes_next) const {
  Outage outage{.kind = Outage::Kind::kCut, .to = std::vector<bool>(machines_.size())};
  while (outage.from.size() < machines_.size()) outage.from.push_back(takes_next());
  outage.from.push_back(false);
  outage.to.push_back(true);
  return outage;
}

void Faults::kill_catalog(Duration length) {
  const bool loses_power = dice_.one_in(3);
  run_.note("FAULT the catalog {}", loses_power ? "loses power" : "is killed");
  world_.catalog_host.kill(loses_power);
  if (loses_power) suffer(cut_from_catalog([] { return true; }), length);
  stop_catalog(length, [this] { world_.catalog_host.start(); });
}

void Faults::pause_catalog(Duration length) {
  run_.note("FAULT the catalog is paused");
  world_.catalog_host.pause();
  stop_catalog(length, [this] { world_.catalog_host.resume(); });
}

void Faults::cut_catalog(Duration length) {
  const bool is_from_all = dice_.one_in(2);
  run_.note("FAULT the catalog is one side of this cut:");
  cut_any_way(cut_from_catalog([&] { return is_from_all || dice_.one_in(3); }), length);
}

void Faults::fill_catalogs_disk(Duration length) {
  run_.note("FAULT the catalog's disk is full");
  world_.catalog_host.is_disk_full = true;
  stop_catalog(length, [this] { world_.catalog_host.is_disk_full = false; });
}

void Faults::restore_catalog(catalog::Rows rows, Duration length) {
  run_.note("FAULT the catalog is restored from a copy");
  world_.catalog_host.kill(false);
  world_.catalog_host.disk = std::move(rows);
  stop_catalog(length, [this] { world_.catalog_host.start(); });
}

// The right directory comes back in the end. Nobody can know an old one for what it is unless a
// node that has seen more reaches it, so if none does, the operator notices before it opens. Nor
// does he let a new node into the cluster that a new directory has begun.
void Faults::swap_catalogs_directory(Duration length) {
  CatalogHost& host = world_.catalog_host;
  host.kill(false);
  const catalog::Rows latest = std::exchange(host.disk, backup_);
  const bool is_new = backup_.size() <= 2 || dice_.one_in(3);
  run_.note("FAULT the catalog restarts with {} directory", is_new ? "a new" : "an old");
  if (is_new) {
    host.disk.clear();
    catalog::Machine::first_batch(dice_.below(UINT64_MAX)).apply_to(host.disk);
  }
  host.start(!is_new);
  const Duration almost_open = catalog::redial_period(run_.scenario.timeout) * 5 / 4;
  run_.after(almost_open, [&host, is_new, life = host.starts()] {
    if (!is_new && host.starts() == life && !host.machine()->history().is_outdated)
      host.kill(false);
  });
  stop_catalog(length, [&host, latest] {
    if (host.machine() != nullptr) host.kill(false);
    host.disk = latest;
    host.start();
  });
}

}  // namespace plasmid::sim
