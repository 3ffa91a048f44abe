#include "base/agenda.h"

#include "unit/support.h"

namespace plasmid {
namespace {

struct Chore : Agenda<Chore>::Entry {};

class Agendas : public testing::Test {
 protected:
  std::vector<std::ptrdiff_t> take_ready() {
    std::vector<std::ptrdiff_t> ready;
    agenda_.take_ready([&](Chore& chore) { ready.push_back(&chore - chores_.data()); });
    return ready;
  }

  static constexpr Time kNoon{std::chrono::hours(12)};
  Agenda<Chore> agenda_;
  std::vector<Chore> chores_{100};
};

TEST_F(Agendas, VisitOnlyWhatIsWokenOrDue) {
  agenda_.schedule(chores_[3], kNoon, false);
  agenda_.schedule(chores_[4], kNoon, false);
  agenda_.schedule(chores_[4], kNoon + kTimeout, false);
  agenda_.wake(chores_[7]);
  agenda_.wake(chores_[7]);
  agenda_.wake_the_due(kNoon);
  EXPECT_THAT(take_ready(), testing::ElementsAre(7, 3));
  EXPECT_THAT(take_ready(), IsEmpty());
  EXPECT_EQ(agenda_.deadline(), kNoon + kTimeout);
}

TEST_F(Agendas, ForgetWhatIsDestroyed) {
  agenda_.schedule(chores_.back(), kNoon, true);
  agenda_.wake(chores_.back());
  chores_.pop_back();
  EXPECT_FALSE(agenda_.has_ready() || agenda_.needs_ticks());
  EXPECT_EQ(agenda_.deadline(), kNever);
}

}  // namespace
}  // namespace plasmid
