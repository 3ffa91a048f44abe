#include "os/disk_file.h"

#include <cerrno>
#include <random>

#include "unit/support.h"

namespace plasmid::os {
namespace {

// The first half of the memory is in the file, and is read back into the second.
class ReadingBack : public testing::Test {
 protected:
  static constexpr std::uint64_t kHalf = 8 * kMiB;

  ReadingBack() {
    std::mt19937 random(1);
    for (auto& byte : std::span(memory_).first(kHalf)) byte = static_cast<std::byte>(random());
    EXPECT_TRUE(file_.write(std::vector<FileSpan>{{0, {0, kHalf}}}));
  }

  void order(std::uint64_t from, std::uint64_t length, std::uint64_t spans = 1) {
    DiskFile::Read& read = reads_.emplace_back(DiskFile::Read{{}, file_.series()});
    for (; spans-- > 0; from += 3 * length)
      read.spans.push_back({from, {kHalf + (from % kHalf), length}});
  }

  // Gives each read's errno. One that succeeds must be whole by then.
  std::vector<int> run() {
    std::size_t taken = 0;
    std::vector<int> errors;
    const auto next = [&] {
      return taken < reads_.size() ? std::optional(reads_[taken++]) : std::nullopt;
    };
    file_.read(next, [&](bool succeeded) {
      errors.push_back(succeeded ? 0 : errno);
      for (const FileSpan& span : reads_[errors.size() - 1].spans)
        EXPECT_TRUE(!succeeded || has_landed(span));
    });
    return errors;
  }

  bool has_landed(const FileSpan& span) const {
    const Extent source{span.in_file, span.in_memory.length};
    return std::ranges::equal(source.of(Bytes(memory_)), span.in_memory.of(Bytes(memory_)));
  }

  Buffer memory_ = Buffer(2 * kHalf);
  DiskFile file_{open_nameless_file(testing::TempDir()), memory_};
  std::vector<DiskFile::Read> reads_;
};

TEST_F(ReadingBack, ReadsOfAnyShapeEndInOrder) {
  order(17, 5 * kMiB);
  order(0, 0, 0);
  order((5 * kMiB) + 100, 3001, 300);
  order(kHalf - 1, 1);
  EXPECT_THAT(run(), ElementsAre(0, 0, 0, 0));
}

TEST_F(ReadingBack, OneThatFailsDoesNotFailItsNeighbours) {
  order(0, kKiB);
  order(kHalf, 6 * kMiB);
  order(7 * kMiB, kKiB);
  EXPECT_THAT(run(), ElementsAre(0, ENODATA, 0));
}

TEST_F(ReadingBack, OneThatWasAbandonedLandsNowhere) {
  order(0, kKiB);
  file_.abandon_reads();
  order(kMiB, kKiB);
  EXPECT_THAT(run(), ElementsAre(ETIMEDOUT, 0));
  EXPECT_FALSE(has_landed(reads_[0].spans[0]));
}

}  // namespace
}  // namespace plasmid::os
