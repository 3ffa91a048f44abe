#include "wire/manifest.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <numeric>

#include "base/bytes.h"
#include "base/layout.h"

namespace plasmid::wire {
namespace {

using Entry = Manifest::Entry;
using Kind = Manifest::Kind;

constexpr std::string_view kNamePrefix = "dataset-";
// A smaller file would waste too much of its last page on the wire.
constexpr std::uint64_t kSmallestPart = 4 * kPage;
// Beside its pages, a file or a directory takes kernel memory that cannot be reclaimed, for its
// inode, its name and the index of its pages. Installing it takes heap too, mostly for its path.
constexpr std::uint64_t kBytesForEntry = 1280;
constexpr std::uint64_t kBytesForIndex = 768;  // Only if it has several pages.
constexpr std::uint64_t kLeastForEntry = 768;  // Its inode and its name take more on any kernel.

struct Header {
  std::uint32_t entries;
  std::uint32_t label_length;
  std::uint32_t user;
};

struct StoredEntry {
  std::uint64_t size;
  std::int64_t modified_ns;
  std::uint32_t parent;
  std::uint32_t same_as;
  std::uint16_t name_length;
  std::uint16_t unused;
  std::uint16_t mode;
  std::uint16_t kind;
};

// Takes fields off the front of some bytes. Once it has run short, it gives only zeros.
class Cursor {
 public:
  explicit Cursor(Bytes bytes) : rest_(bytes) {}

  bool ran_short() const { return ran_short_; }

  template <class T>
  T take() {
    const Bytes bytes = take_bytes(sizeof(T));
    return bytes.empty() ? T{} : load<T>(bytes);
  }

  std::string take_text(std::size_t length) {
    const Bytes bytes = take_bytes(length);
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

 private:
  Bytes take_bytes(std::size_t length) {
    ran_short_ = ran_short_ || length > rest_.size();
    if (ran_short_) return {};
    return std::exchange(rest_, rest_.subspan(length)).first(length);
  }

  Bytes rest_;
  bool ran_short_ = false;
};

bool is_one_component(std::string_view name) {
  return !name.empty() && name.size() <= NAME_MAX && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

tl::unexpected<Error> unsound(std::string_view why) {
  return fail(ErrorCode::kObjectCorrupt, fmt::format("its manifest is not sound: {}", why));
}

bool is_possible(const Entry& entry) {
  return entry.kind <= Kind::kDirectory && (entry.kind == Kind::kFile || entry.size == 0) &&
         entry.mode <= (entry.kind == Kind::kDirectory ? 03777 : 0777);
}

bool is_further_name(const Entry& entry, const Entry& first) {
  return entry.kind == Kind::kFile && first.has_own_bytes() && entry.size == first.size &&
         entry.mode == first.mode && entry.modified_ns == first.modified_ns;
}

Result<> check_entries(const std::vector<Entry>& entries) {
  if (entries.empty()) return unsound("it is empty");
  std::vector<std::size_t> levels(entries.size());
  std::uint64_t bytes = 0;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const Entry& entry = entries[i];
    if (!is_one_component(entry.name)) return unsound("a name is not allowed");
    if (!is_possible(entry)) return unsound("an entry is impossible");
    if (entry.same_as != Manifest::kNoEntry &&
        (entry.same_as >= i || !is_further_name(entry, entries[entry.same_as]))) {
      return unsound("two names of a file disagree");
    }
    if (entry.has_own_bytes()) {
      if (entry.size > Layout::kLargestObject - bytes) return unsound("a size is impossible");
      bytes += entry.size;
    }
    if (i == 0 && entry.is_root()) continue;
    if (entry.parent >= i || entries[entry.parent].kind != Kind::kDirectory) {
      return unsound("an entry is not in a directory");
    }
    levels[i] = levels[entry.parent] + 1;
    if (levels[i] > kMostLevels) return unsound("it is too deep");
  }
  return {};
}

}  // namespace

std::string DatasetKey::to_string() const {
  return fmt::format("{}{:02x}{:02x}", kNamePrefix, copies, fmt::join(digest, ""));
}

std::optional<DatasetKey> DatasetKey::parse(std::string_view name) {
  std::array<std::uint8_t, sizeof(DatasetKey)> bytes{};
  if (!name.starts_with(kNamePrefix) || name.size() != kNamePrefix.size() + 2 * bytes.size()) {
    return std::nullopt;
  }
  const char* digits = &name[kNamePrefix.size()];
  for (std::uint8_t& byte : bytes) {
    if (std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) return std::nullopt;
    digits += 2;
  }
  const auto key = load<DatasetKey>(bytes_of(bytes));
  return key.is_path() ? std::nullopt : std::optional(key);
}

std::size_t hash_value(const DatasetKey& key) { return checksum_of(bytes_of(key)); }

bool Shape::is_sound() const {
  const auto is_possible = [](std::uint64_t size) {
    return size > 0 && size <= Layout::kLargestObject;
  };
  return !parts.empty() && parts.size() <= kMostParts && std::ranges::all_of(parts, is_possible) &&
         unpacked_bytes <= Layout::kLargestObject && unpacked_bytes % kPage == 0;
}

std::uint64_t Shape::image_size() const {
  std::uint64_t size = 0;
  for (const std::uint64_t part : parts) size += round_up(part, kPage);
  return size;
}

std::uint64_t Shape::room() const { return Layout(image_size()).footprint(kPage) + unpacked_bytes; }

Buffer Manifest::encode() const {
  Buffer bytes;
  extend(bytes, bytes_of(Header{static_cast<std::uint32_t>(entries.size()),
                                static_cast<std::uint32_t>(label.size()), user}));
  for (const Entry& entry : entries) {
    extend(bytes, bytes_of(StoredEntry{entry.size, entry.modified_ns, entry.parent, entry.same_as,
                                       static_cast<std::uint16_t>(entry.name.size()), 0, entry.mode,
                                       static_cast<std::uint16_t>(entry.kind)}));
    extend(bytes, std::as_bytes(std::span(entry.name)));
  }
  extend(bytes, std::as_bytes(std::span(label)));
  return bytes;
}

Result<Manifest> Manifest::decode(Bytes pack) {
  Cursor cursor(pack);
  const auto header = cursor.take<Header>();
  if (header.label_length > kLongestLabel) return unsound("its label is too long");
  Manifest manifest{.entries = {}, .label = {}, .user = header.user};
  while (manifest.entries.size() < header.entries && !cursor.ran_short()) {
    const auto stored = cursor.take<StoredEntry>();
    manifest.entries.push_back({cursor.take_text(stored.name_length), stored.parent,
                                static_cast<Kind>(stored.kind), stored.mode, stored.size,
                                stored.modified_ns, stored.same_as});
  }
  manifest.label = cursor.take_text(header.label_length);
  if (cursor.ran_short()) return unsound("it is cut short");
  return check_entries(manifest.entries).map([&] { return std::move(manifest); });
}

// The largest files get the parts. Every node works out the same plan.
Manifest::Plan Manifest::plan() const {
  std::vector<std::uint32_t> large;
  std::uint64_t pack_size = sizeof(Header) + label.size();
  for (std::uint32_t i = 0; i < entries.size(); ++i) {
    pack_size += sizeof(StoredEntry) + entries[i].name.size();
    if (entries[i].has_own_bytes() && entries[i].size >= kSmallestPart) large.push_back(i);
  }
  std::ranges::sort(large, std::greater(), [&](auto i) { return std::pair(entries[i].size, i); });
  large.resize(std::min(large.size(), kMostParts - 1));

  Plan plan{.shape = {.parts = {0}}, .places = std::vector<Place>(entries.size())};
  for (const std::uint32_t i : large) {
    plan.places[i].part = static_cast<std::uint32_t>(plan.shape.parts.size());
    plan.shape.parts.push_back(entries[i].size);
  }
  std::vector<std::size_t> path_lengths(entries.size());
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const Entry& entry = entries[i];
    path_lengths[i] = (entry.is_root() ? 0 : path_lengths[entry.parent] + 1) + entry.name.size();
    const bool has_index = entry.has_own_bytes() && entry.size > kPage;
    const std::uint64_t estimate = kBytesForEntry + (has_index ? kBytesForIndex : 0) +
                                   (2 * (entry.name.size() + path_lengths[i]));
    plan.shape.unpacked_bytes += estimate;
    if (plan.places[i].part != 0) continue;
    const bool has_inode = entry.same_as == kNoEntry;
    plan.most_slack += estimate - (has_inode ? kLeastForEntry : 0);
    if (entry.same_as != kNoEntry) plan.places[i] = plan.places[entry.same_as];
    if (!entry.has_own_bytes()) continue;
    plan.places[i].offset = std::exchange(pack_size, pack_size + entry.size);
    plan.shape.unpacked_bytes += round_up(entry.size, kPage);
  }
  plan.shape.unpacked_bytes = round_up(plan.shape.unpacked_bytes, kPage);
  plan.shape.parts.front() = pack_size;
  return plan;
}

std::uint64_t Manifest::room_for(const Entry& entry) {
  const std::uint64_t size = entry.has_own_bytes() ? entry.size : 0;
  return kBytesForEntry + kBytesForIndex + round_up(size, kPage) +
         (size < kSmallestPart ? size : 0);
}

std::vector<std::string> Manifest::paths() const {
  std::vector<std::string> all;
  all.reserve(entries.size());
  for (const Entry& entry : entries) {
    all.push_back(entry.is_root() ? entry.name : all[entry.parent] + '/' + entry.name);
  }
  return all;
}

std::uint64_t Manifest::file_bytes() const {
  return std::transform_reduce(
      entries.begin(), entries.end(), std::uint64_t{0}, std::plus(),
      [](const Entry& entry) { return entry.has_own_bytes() ? entry.size : 0; });
}

}  // namespace plasmid::wire
