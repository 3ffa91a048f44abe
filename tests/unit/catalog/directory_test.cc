#include <sys/resource.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "catalog/history.h"
#include "catalog/server/storage.h"
#include "unit/support.h"

namespace plasmid::catalog {
namespace {

class CatalogDirectory : public testing::Test {
 protected:
  CatalogDirectory() {
    mkdtemp(dir_.data());
    EXPECT_TRUE(make_directory(dir_, {.rows = {{"a", "1"}}}, true));
    reopen();
  }
  ~CatalogDirectory() override { std::filesystem::remove_all(dir_); }

  Rows reopen() {
    storage_.reset();
    storage_ = open_directory(dir_, true).value();
    return storage_->load().value();
  }

  // Each has the next revision, as the Machine's do.
  bool commit(const std::string& key) {
    const Fields head = Fields().add(std::uint64_t{7}).add(++revision_);
    const std::string text(reinterpret_cast<const char*>(head.bytes().data()), head.bytes().size());
    return storage_->commit({.rows = {{kHeadKey, text}, {key, "value"}}}).has_value();
  }

  // Leaves the files as the death of the process would.
  void crash() {
    const std::string copy = dir_ + "-copy";
    std::filesystem::copy(dir_, copy);
    storage_.reset();
    std::filesystem::remove_all(dir_);
    std::filesystem::rename(copy, dir_);
  }

  std::string refusal() const {
    const Result<Rows> rows = open_directory(dir_, true).value()->load();
    return rows ? "" : rows.error().message;
  }

  std::string log() const { return dir_ + "/catalog.db-wal"; }

  std::uint64_t revision_ = 0;
  std::string dir_ = testing::TempDir() + "plasmid-catalog-XXXXXX";
  std::unique_ptr<Storage> storage_;
};

TEST_F(CatalogDirectory, KeepsAnyBytesAndCountsItsRows) {
  const std::string binary("\0\xff'\0", 4);
  ASSERT_TRUE(storage_->commit({.rows = {{"a", {}}, {"b", ""}, {binary, binary}, {"z", {}}}}));
  EXPECT_EQ(storage_->rows(), 2);
  EXPECT_EQ(reopen(), (Rows{{"b", ""}, {binary, binary}}));
  ASSERT_TRUE(storage_->commit({.erases_all = true, .rows = {{"b", "2"}}}));
  EXPECT_EQ(storage_->rows(), 1);
  EXPECT_EQ(reopen(), (Rows{{"b", "2"}}));
}

TEST_F(CatalogDirectory, ABatchThatDoesNotFitLeavesNoTraceAndCanBeRepeated) {
  const Batch large{.rows = {{"a", {}}, {"b", std::string(4 * kMiB, 'x')}}};
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{kMiB, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  const bool fails_first = !storage_->commit(large);
  const Rows after_restart = reopen();
  const bool fails_again = !storage_->commit(large);
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_TRUE(fails_first && fails_again);
  EXPECT_EQ(after_restart, (Rows{{"a", "1"}}));
  ASSERT_TRUE(storage_->commit(large));
  EXPECT_TRUE(reopen() == (Rows{{"b", *large.rows.at("b")}}));
}

TEST_F(CatalogDirectory, NothingIsConfirmedOnceItsFileHasBeenRemoved) {
  std::filesystem::remove_all(dir_);
  EXPECT_FALSE(storage_->commit({.rows = {{"b", "2"}}}));
}

TEST_F(CatalogDirectory, ALogThatIsRemovedWhileInUseLosesNothing) {
  ASSERT_TRUE(commit("before"));
  ASSERT_TRUE(std::filesystem::remove(log()));
  ASSERT_TRUE(commit("after") && commit("later"));
  crash();
  EXPECT_THAT(reopen(), SizeIs(5));
}

TEST_F(CatalogDirectory, NothingIsConfirmedOnceItsLogHasBeenTruncated) {
  ASSERT_TRUE(commit("before"));
  std::filesystem::resize_file(log(), 0);
  EXPECT_FALSE(commit("after"));
  EXPECT_FALSE(commit("after"));
}

TEST_F(CatalogDirectory, ALogThatIsMissingAfterACrashIsNoticed) {
  ASSERT_TRUE(commit("confirmed"));
  crash();
  std::filesystem::rename(log(), log() + ".gone");
  EXPECT_THAT(refusal(), HasSubstr("damaged or missing"));
  std::filesystem::rename(log() + ".gone", log());
  EXPECT_TRUE(reopen().contains("confirmed"));
}

TEST_F(CatalogDirectory, AFlippedBitInTheLogIsNoticedAndTheLogIsKept) {
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(commit(std::to_string(i)));
  crash();
  const auto flip = [this] {
    std::fstream file(log(), std::ios::in | std::ios::out | std::ios::binary);
    const auto middle = static_cast<std::streamoff>(std::filesystem::file_size(log()) / 2) + 1000;
    const int byte = file.seekg(middle).get();
    file.seekp(middle).put(static_cast<char>(byte ^ 1));
  };
  flip();
  EXPECT_THAT(refusal(), HasSubstr("damaged or missing"));
  flip();
  EXPECT_THAT(reopen(), SizeIs(12));
}

TEST_F(CatalogDirectory, InitFollowsNoLinkAndClosesADirectoryThatAllCanWriteTo) {
  const std::string inner = dir_ + "/inner";
  std::filesystem::create_directory(inner);
  std::ofstream(dir_ + "/thesis") << "work";
  std::filesystem::create_symlink(dir_ + "/thesis", inner + "/catalog.new");
  std::filesystem::permissions(inner, std::filesystem::perms::all);
  EXPECT_TRUE(make_directory(inner, {.rows = {{"a", "1"}}}, false));
  EXPECT_EQ(std::filesystem::file_size(dir_ + "/thesis"), 4);
  EXPECT_EQ(std::filesystem::status(inner).permissions() & std::filesystem::perms::others_write,
            std::filesystem::perms::none);
}

}  // namespace
}  // namespace plasmid::catalog
