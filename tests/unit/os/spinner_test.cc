#include "os/process.h"
#include "unit/support.h"

namespace plasmid::os {
namespace {

TEST(Spinner, SeesWhatCameWhileItLastGaveWay) {
  constexpr Duration kLongest = std::chrono::milliseconds(5);
  Spinner spinner(kLongest);
  for (bool has_come = false; !has_come;) {
    spinner.note_wait({});
    const auto give_way = [&] {
      has_come = true;
      std::this_thread::sleep_for(kLongest);
    };
    const bool has_seen = spinner.spin(now(), [&] { return has_come; }, give_way);
    ASSERT_EQ(has_seen, has_come);
  }
}

}  // namespace
}  // namespace plasmid::os
