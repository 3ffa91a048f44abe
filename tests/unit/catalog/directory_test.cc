#include <sys/resource.h>

#include <csignal>
#include <filesystem>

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

}  // namespace
}  // namespace plasmid::catalog
