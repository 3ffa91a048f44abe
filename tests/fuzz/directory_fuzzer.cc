// Feeds an owner's Directory any message, and holds its answers against a plain model: it names
// just the holders that it was told of, and calls an object freed only once it is. When every Drop
// and Probe has been answered, every free must have been, and nothing may be left to wait for.
#include <map>
#include <set>

#include "base/timeouts.h"
#include "forge.h"
#include "owner/directory.h"

namespace plasmid::fuzz {
namespace {

constexpr OwnerId kOwner{1};
constexpr Duration kTimeout = std::chrono::seconds(2);
constexpr int kMostWindingDown = 100;

class Owner {
 public:
  explicit Owner(Input& input) : input_(input), forge_(input, 3, refs_) {}

  void take_step() {
    const std::size_t choice = input_.below(8);
    if (choice < 2) {
      const auto home = forge_.make<Address>();
      directory_.issue(refs_.emplace_back(Ref{.home = home}));
      holders_[refs_.back().id.number] = {home};
    } else if (choice < 5) {
      hear(forge_.any_of(wire::ToOwnerKinds{}));
    } else if (choice == 5) {
      hear(input_.one_in(2) ? forge_.any_of(wire::AllKinds{}) : forge_.any_of(wire::NoticeKinds{}));
    } else if (choice == 6) {
      const auto numbers = forge_.make_few<std::uint64_t>();
      for (const std::uint64_t number : numbers) holders_.erase(number);
      directory_.abandon(numbers, now_);
    } else {
      pass(tick_length(kTimeout) * static_cast<int>(input_.below(32)));
    }
    check_answers();
    check(directory_.objects() == holders_.size(), "it keeps just the live objects");
  }

  void wind_down() {
    answers_all_ = true;
    for (const Ref& ref : refs_) {
      holders_.erase(ref.id.number);
      directory_.abandon(std::span(&ref.id.number, 1), now_);
    }
    check_answers();  // One from a holder that it had stopped calling gives it work again.
    for (int i = 0; i < kMostWindingDown && directory_.deadline() != kNever; ++i) {
      pass(kTimeout / 2);
      check_answers();
    }
    check(directory_.deadline() == kNever, "it rests once all is freed and answered");
    check(unanswered_frees_ == 0, "each free is answered once");
  }

 private:
  void pass(Duration time) {
    directory_.on_time(now_ += time);
    check(directory_.deadline() > now_, "nothing that is due is left undone");
  }

  void hear(const Buffer& bytes) {
    const wire::Message message = message_in(bytes);
    check(directory_.on_message(message, now_) == Directory::takes(message) ||
              message.as<wire::Placed>(),
          "it takes just what is meant for owners");
    if (const auto locate = message.as<wire::Locate>()) limit_ = locate->limit;
    if (const auto free = message.as<wire::Free>()) {
      ++unanswered_frees_;
      for (const std::uint64_t number : free->items) holders_.erase(number);
    } else if (const auto report = message.as<wire::Report>()) {
      for (const auto& [number, change] : report->items) {
        const auto object = holders_.find(number);
        if (object == holders_.end()) continue;
        object->second.erase(report->route.node);
        const Location reported{number, report->route.node};
        unsure_.erase(reported);
        for (auto& [tag, promoted] : promotions_) promoted.erase(reported);
        if (change != wire::Change::kGone && change != wire::Change::kDamaged)
          object->second.insert(report->route.node);
      }
    } else if (const auto restarted = message.as<wire::Restarted>()) {
      for (const auto& [number, holders] : holders_) unsure_.emplace(number, restarted->route.node);
    } else if (const auto placed = message.as<wire::Placed>()) {
      const auto lacks_copy = [](const auto& item) { return item.failure.cause == Cause::kNoCopy; };
      if (std::ranges::any_of(placed->items, lacks_copy)) unsure_.merge(promotions_[placed->tag]);
    } else if (const auto leaving = message.as<wire::Leaving>()) {
      for (const std::uint64_t number : leaving->items) {
        if (holders_.contains(number)) holders_[number].insert(leaving->route.node);
      }
    }
  }

  void check_answers() {
    const Buffer said = std::exchange(outbox_, {});
    for (Bytes unread = said; !unread.empty();) {
      const wire::Message message = wire::take_message(unread).value();
      const auto look = [this](const auto& answer) { check_answer(answer); };
      check(wire::FromOwnerKinds::dispatch(message, look) ||
                wire::Kinds<wire::Place, wire::Cancel>::dispatch(message, look),
            "it says only what owners may");
    }
  }

  template <class Other>
  void check_answer(const Other& /*answer*/) {}

  void check_answer(const wire::In<wire::Freed>& /*freed*/) { --unanswered_frees_; }

  void check_answer(const wire::In<wire::Located>& located) {
    const auto object = holders_.find(located.number);
    check((located.fate == wire::Fate::kFreed) == (object == holders_.end()), "its fate is true");
    if (object == holders_.end()) return;
    const std::set named(located.items.begin(), located.items.end());
    check(std::ranges::includes(object->second, named), "it names only holders");
    if (located.tag != 0) return;  // A worker is not told of those that are in doubt.
    const bool is_whole_list = located.unnamed == 0;
    check(is_whole_list ? named.size() <= limit_ : named.size() == limit_,
          "it names as many as it may");
    for (const Address& holder : object->second) {
      const bool is_sure = !unsure_.contains({located.number, holder});
      check(!is_whole_list || !is_sure || named.contains(holder), "it leaves out no holder");
    }
  }

  void check_answer(const wire::In<wire::Confirm>& confirm) { check_are_freed(confirm.items); }

  void check_answer(const wire::In<wire::Drop>& drop) {
    check_are_freed(drop.items);
    answer(wire::Dropped{drop.route, drop.batch});
  }

  void check_answer(const wire::In<wire::Probe>& probe) { answer(wire::Alive{probe.route, 0}); }

  void check_answer(const wire::In<wire::Place>& place) {
    for (const Ref& ref : place.items) {
      check(holders_.contains(ref.id.number), "only live objects are copied");
      const bool is_new = holders_[ref.id.number].insert(place.to).second;
      if (is_new) unsure_.emplace(ref.id.number, place.to);
      if (place.keep == wire::Keep::kPromoted)
        promotions_[place.tag].emplace(ref.id.number, place.to);
    }
  }

  template <class M>
  void answer(const M& message) {
    if (!answers_all_) return;
    Buffer bytes;
    wire::append(bytes, message);
    hear(bytes);
  }

  void check_are_freed(std::span<const std::uint64_t> numbers) const {
    for (const std::uint64_t number : numbers) {
      check(!holders_.contains(number), "no holder is told to drop a live object");
    }
  }

  using Location = std::pair<std::uint64_t, Address>;
  using Locations = std::set<Location>;
  Locations unsure_;                           // Holders that may have no copy.
  std::map<wire::Tag, Locations> promotions_;  // Which can be refused for want of one.
  Input& input_;
  std::vector<Ref> refs_;
  Forge forge_;
  Time now_;
  Buffer outbox_;
  Directory directory_{{kOwner}, kTimeout, outbox_};

  std::map<std::uint64_t, std::set<Address>> holders_;
  std::uint64_t limit_ = 0;  // Of the last Locate.
  int unanswered_frees_ = 0;
  bool answers_all_ = false;
};

}  // namespace

void run(Input& input) {
  Owner owner(input);
  while (!input.is_used_up()) owner.take_step();
  owner.wind_down();
}

}  // namespace plasmid::fuzz
