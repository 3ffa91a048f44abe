#include "os/store_file.h"

#include <sys/socket.h>

#include "os/tcp.h"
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

TEST(StoreFiles, OneSendTakesThePartsThatFollowEachOtherInTheFileAndNoOthers) {
  constexpr std::uint64_t kPart = 60 * kKiB;
  const os::StoreFile store = os::StoreFile::create(kHugePage).value();
  for (std::size_t i = 0; i < 5 * kPart; ++i) store.bytes()[i] = static_cast<std::byte>(i % 251);
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const os::Fd out(ends[0]);
  const os::Fd in(ends[1]);
  const auto expect_only_two_with = [&](Extent third) {
    const std::array parts{Extent{kPart, kPart}, Extent{2 * kPart, kPart}, third};
    ASSERT_EQ(os::send_from(out.get(), {}, parts, store), 2 * kPart);
    Buffer got(2 * kPart);
    ASSERT_EQ(recv(in.get(), got.data(), got.size(), 0), got.size());
    EXPECT_TRUE(std::ranges::equal(got, store.bytes().subspan(kPart, 2 * kPart)));
  };
  expect_only_two_with({4 * kPart, kPart});
  store.remapped->lend({3 * kPart, kPart});
  expect_only_two_with({3 * kPart, kPart});
}

}  // namespace
}  // namespace plasmid
