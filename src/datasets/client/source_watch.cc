// How changes are noticed in a master copy that a command reads in place.
#include <fcntl.h>

#include <limits>

#include "datasets/client/apart.h"
#include "datasets/client/source_tree.h"

namespace plasmid {
namespace {

// Zero if it cannot be read, or changes its length meanwhile.
Result<std::uint64_t> sum_of_master(const std::filesystem::path& path, SourceReader& reader,
                                    const SourceStep& step) {
  const os::Fd file(open(path.c_str(), kToReadMaster));
  struct statx status{};
  if (!file || !look_at(file.get(), "", AT_EMPTY_PATH, status)) return 0;
  std::uint64_t sum = 1;
  Result<> stepped;
  const auto add = [&](Bytes bytes) {
    sum = chain(sum, bytes);
    return stepped = step(0);
  };
  const Result<> done = reader.read({path, file.get(), status, Filesystem::Kind::kMemory}, add);
  return stepped.map([&] { return done ? sum : 0; });
}

}  // namespace

Result<SourceTree> SourceTree::watch(const std::filesystem::path& path,
                                     std::optional<SourceTree> scanned, const Step& step) {
  constexpr int kMostScans = 3;
  if (scanned && !scanned->why_no_copy().empty()) scanned.reset();
  for (int scans = 0; !scanned; ++scans) {
    if (scans == kMostScans) return refuse(path, "it kept changing while it was being listed");
    Result<SourceTree> whole =
        scan(path, {Purpose::kPath, std::numeric_limits<std::uint64_t>::max(), 0, true}, step);
    if (!whole) return whole;
    if (!whole->is_torn()) scanned = std::move(*whole);
  }
  SourceTree& tree = *scanned;
  const auto work = [&](const Step& own) { return tree.expose_writers(own); };
  return run_apart({}, step, work).map([&] { return std::move(tree); });
}

// A mapping changes a file's times only when it dirties a clean page, and in memory perhaps never.
Result<> SourceTree::expose_writers(const Step& step) {
  SourceReader reader;
  const auto clean = [&](const std::filesystem::path& path, const Version& version) -> Result<> {
    if (!S_ISREG(version.mode) || !shows_changes(version.kind)) return {};
    const os::Fd file(open(path.c_str(), kToReadMaster));
    struct statx status{};
    if (!file || !look_at(file.get(), "", AT_EMPTY_PATH, status)) return step(0);
    return reader.wait_for_writes({path, file.get(), status, version.kind}, step).and_then([&] {
      return step(0);
    });
  };
  Result<> done = wait_until_changes_show(step);
  for (std::size_t i = 0; done && i < versions_.size(); ++i)
    done = clean(master_path(i), versions_[i]);
  for (std::size_t i = 0; done && i < left_out_.size(); ++i) {
    const LeftOut& each = left_out_[i];
    if (S_ISREG(each.version.mode) && each.version.kind == Filesystem::Kind::kMemory) {
      done =
          sum_of_master(each.path, reader, step).map([&](auto sum) { sums_.emplace_back(i, sum); });
    } else {
      done = clean(each.path, each.version);
    }
  }
  return done;
}

Result<std::filesystem::path> SourceTree::find_hidden_change(const Step& step) const {
  std::filesystem::path changed;
  const auto work = [&](const Step& own) -> Result<> {
    SourceReader reader;
    for (const auto& [place, sum] : sums_) {
      const Result<std::uint64_t> now = sum_of_master(left_out_[place].path, reader, own);
      if (!now) return fail(now.error());
      if (*now == sum) continue;
      changed = left_out_[place].path;
      break;
    }
    return {};
  };
  return sums_.empty() ? changed : run_apart({}, step, work).map([&] { return changed; });
}

}  // namespace plasmid
