#include "os/store_file.h"

#include "unit/support.h"

namespace plasmid {
namespace {

// A worker of an older build locks no loan, though its children have views.
TEST(StoreFile, KnowsALoanOnlyIfItsWorkerHasLockedOne) {
  const os::StoreFile store = os::StoreFile::create(2 * kHugePage).value();
  const os::Fd childs = store.open_for_mapping(0);
  EXPECT_FALSE(store.last_loan_of(0, 7));

  os::KeptPages views(store.size);
  views.add({kHugePage, 1});
  ASSERT_TRUE(os::lock_loan(childs.get(), 7, views));
  const auto loan = store.last_loan_of(0, 7);
  ASSERT_TRUE(loan);
  EXPECT_TRUE(loan->covers({kHugePage, kHugePage}));
  EXPECT_FALSE(loan->covers({0, 1}));
}

}  // namespace
}  // namespace plasmid
