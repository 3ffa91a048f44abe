#include "datasets/client/job_keys.h"

#include <algorithm>

namespace plasmid {
namespace {

// A key has no time. This one is 2000-01-01, since zip refuses those before 1980.
constexpr std::int64_t kTimeOfKeys = 946'684'800'000'000'000;
constexpr std::size_t kMostRangesAtOnce = 4096;

s3::Object as_object(const Keyed& keyed) {
  return {keyed.key, keyed.ref.size, kTimeOfKeys, keyed.ref.to_string()};
}

}  // namespace

Result<std::optional<s3::Object>> JobKeys::find(const std::string& key) {
  const auto found = client_.find_key(job_, key, wait());
  if (!found) return fail(blame(found.error()));
  return *found ? std::optional(as_object(**found)) : std::nullopt;
}

Result<> JobKeys::list(const std::string& prefix, const std::function<bool(s3::Object)>& take) {
  const auto keys = client_.keys(job_, prefix, wait());
  if (!keys) return fail(blame(keys.error()));
  std::ignore = std::ranges::all_of(*keys, take, as_object);
  return {};
}

// Ranges leave no second copy in the store, and need no room for one.
Result<bool> JobKeys::download(std::span<const s3::Object> objects,
                               const std::function<Sink(std::size_t)>& open) {
  for (std::uint64_t next = 0, offset = 0; next < objects.size();) {
    std::vector<RefRange> ranges;
    const std::size_t first = next;
    for (std::uint64_t room = room_; next < objects.size() && ranges.size() < kMostRangesAtOnce;
         ++next, offset = 0) {
      const std::uint64_t length = std::min(room, objects[next].size - offset);
      ranges.push_back({Ref::parse(objects[next].etag).value_or(Ref()), {offset, length}});
      room -= length;
      if ((offset += length) < objects[next].size) break;
    }
    const std::vector<Result<View>> views = client_.get_ranges(ranges, {wait()});
    for (std::size_t i = 0; i < views.size(); ++i) {
      if (!views[i] && views[i].error().code == ErrorCode::kObjectFreed) return false;
      if (!views[i]) return fail(blame(views[i].error()));
      const Bytes bytes = views[i]->bytes();
      const Result<> taken = open(first + i)(ranges[i].range.offset, bytes).and_then([&] {
        return step_(bytes.size());
      });
      if (!taken) return fail(taken.error());
    }
  }
  return true;
}

}  // namespace plasmid
