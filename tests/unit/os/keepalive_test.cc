#include <gtest/gtest.h>
#include <linux/filter.h>
#include <poll.h>
#include <sys/socket.h>

#include "os/tcp.h"

namespace plasmid::os {
namespace {

bool becomes_ready(const Fd& socket, std::int16_t events, int milliseconds) {
  pollfd wanted{socket.get(), events, 0};
  return poll(&wanted, 1, milliseconds) == 1;
}

TEST(Keepalives, ShowACutOfAnIdleConnectionAndThenBreakIt) {
  constexpr Duration kLimit = kSoonestIdleBreak;
  constexpr int kPatience = 10'000;  // Under idle_limit().
  const Fd listening = bind_tcp(Address::from_ipv4(0x7f000001, 0), kLimit);
  ASSERT_EQ(listen(listening.get(), 1), 0);
  const Fd near = dial_tcp(local_end(listening.get()), kLimit);
  ASSERT_TRUE(becomes_ready(listening, POLLIN, kPatience));
  const Fd far(accept(listening.get(), nullptr, nullptr));
  sock_filter drop_all{BPF_RET | BPF_K, 0, 0, 0};
  const sock_fprog cut{1, &drop_all};
  if (setsockopt(far.get(), SOL_SOCKET, SO_ATTACH_FILTER, &cut, sizeof cut) != 0)
    GTEST_SKIP() << "this user may not filter a socket";

  set_idle_limit(near.get(), short_idle_limit(kLimit));
  EXPECT_FALSE(is_unacknowledged(near.get(), {}));
  bool has_shown = false;
  for (int waited = 0; !becomes_ready(near, POLLIN, 10); waited += 10) {
    ASSERT_LT(waited, kPatience);
    has_shown = has_shown || is_unacknowledged(near.get(), {});
  }
  EXPECT_TRUE(has_shown);
}

}  // namespace
}  // namespace plasmid::os
