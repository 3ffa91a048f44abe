// Which cluster a catalog belongs to, and which positions it has passed through.
#pragma once

#include <vector>

#include "catalog/part.h"

namespace plasmid::catalog {

// The row that every commit writes. It begins with the cluster's id and the revision.
inline const RowKey kHeadKey(1, static_cast<char>(Table::kHistory));

inline std::uint64_t revision_in(const std::string& head) {
  FieldReader fields(std::as_bytes(std::span(head)));
  fields.take<std::uint64_t>();
  return fields.take<std::uint64_t>();
}

struct History {
  // A start that writes nothing takes none, so a crash loop does not use them up.
  static constexpr std::size_t kMostEpochs = 1024;
  static constexpr std::size_t kMostFormerClusters = 64;

  struct Epoch {
    std::uint64_t id;
    std::uint64_t first_revision;
  };

  wire::CatalogPosition position() const {
    return {epochs.empty() ? 0 : epochs.back().id, revision};
  }

  // A position from before the oldest epoch that is remembered gets the benefit of the doubt.
  bool has(const wire::CatalogPosition& seen) const {
    std::uint64_t last = revision;
    for (const Epoch& epoch : std::views::reverse(epochs)) {
      if (epoch.id == seen.epoch) return seen.revision <= last;
      last = epoch.first_revision - 1;
    }
    return seen.revision <= last;
  }

  std::vector<wire::CatalogPosition> ends_of_epochs() const {
    std::uint64_t last = revision;
    std::vector<wire::CatalogPosition> ends;
    for (const Epoch& epoch : std::views::reverse(epochs))
      ends.push_back({epoch.id, std::exchange(last, epoch.first_revision - 1)});
    return ends;
  }

  // The upper half of an epoch's id says from which position it went on.
  static std::uint64_t epoch_after(const wire::CatalogPosition& parent, std::uint64_t random) {
    return (checksum_of(bytes_of(parent)) << 32U) | (random & UINT32_MAX) | 1U;
  }
  // Whether `later` proves that some copy of the catalog had all up to `tip`, and more. A higher
  // revision alone does not: an old copy that has gone its own way may have made more commits.
  static bool continues(const wire::CatalogPosition& tip, const wire::CatalogPosition& later) {
    return later.revision > tip.revision &&
           (later.epoch == tip.epoch || later.epoch == epoch_after(tip, later.epoch));
  }

  std::uint64_t cluster = 0;
  std::uint64_t revision = 0;
  bool is_outdated = false;   // A node has proved that this is an old copy of the catalog.
  wire::Protocols writers{};  // Those of the newest release that has written any row.
  std::vector<Epoch> epochs;
  std::vector<std::uint64_t> former_clusters;
};

}  // namespace plasmid::catalog
