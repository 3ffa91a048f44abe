// Feeds an owner's Directory any message, and holds its answers against a plain model: it names
// just the holders that it was told of, and calls an object freed only once it is. When every Drop
// and Probe has been answered, every free must have been, and nothing may be left to wait for.
#include <map>
#include <set>

#include "base/timeouts.h"
#include "forge.h"
#include "ownership/directory/directory.h"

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
    if (const auto locate = message.as<wire::Locate>()) {
      located_.assign(locate->items.begin(), locate->items.end());
    }
    if (const auto lookup = message.as<wire::Lookup>()) {
      sought_.assign(lookup->items.begin(), lookup->items.end());
    }
    if (const auto free = message.as<wire::Free>()) {
      ++unanswered_frees_;
      for (const std::uint64_t number : free->items) holders_.erase(number);
    } else if (const auto report = message.as<wire::Report>()) {
      if (report->has_dropped_all != 0) doubt(report->route.node);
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
      doubt(restarted->route.node);
    } else if (const auto placed = message.as<wire::Placed>()) {
      const auto lacks_copy = [](const auto& item) { return item.failure.cause == Cause::kNoCopy; };
      if (std::ranges::any_of(placed->items, lacks_copy)) unsure_.merge(promotions_[placed->tag]);
    } else if (const auto leaving = message.as<wire::Leaving>()) {
      if (leaving->has_no_copies == 0) note_leaving(*leaving);
    }
  }

  // A holder that wants only one witness is not recorded for asking, if there is one already.
  void note_leaving(const wire::In<wire::Leaving>& leaving) {
    const Address& holder = leaving.route.node;
    for (const std::uint64_t number : leaving.items) {
      const bool is_new = holders_.contains(number) && !holders_[number].contains(holder);
      if (is_new && leaving.wants_one != 0) unsure_.emplace(number, holder);
    }
    note_copies(holder, leaving.items);
  }

  void doubt(const Address& holder) {
    for (const auto& [number, holders] : holders_) unsure_.emplace(number, holder);
  }

  void note_copies(const Address& holder, std::span<const std::uint64_t> numbers) {
    for (const std::uint64_t number : numbers) {
      if (holders_.contains(number)) holders_[number].insert(holder);
    }
  }

  void check_answers() {
    const Buffer said = std::exchange(outbox_, {});
    for (Bytes unread = said; !unread.empty();) {
      const wire::Message message = wire::take_message(unread).value();
      const auto look = [this](const auto& answer) { check_answer(answer); };
      check(wire::FromOwnerKinds::dispatch(message, look) ||
                wire::Kinds<wire::Place, wire::Cancel, wire::Probe, wire::Guard, wire::Lacking,
                            wire::Pong>::dispatch(message, look),
            "it says only what owners may");
    }
  }

  template <class Other>
  void check_answer(const Other& /*answer*/) {}

  void check_answer(const wire::In<wire::Freed>& /*freed*/) { --unanswered_frees_; }

  // A worker is not told of holders that are in doubt.
  void check_answer(const wire::In<wire::Located>& located) {
    check(located.answered > 0 || located_.empty(), "some question has an answer");
    for (std::size_t index = 0; index < located.answered; ++index) {
      std::set<Address> named;
      for (const wire::Whereabouts& item : located.items) {
        if (item.index == index) named.insert(item.holder);
      }
      const bool is_freed = named.erase(Address{}) > 0;
      check_holders(located_.at(index), is_freed, named);
    }
  }

  void check_answer(const wire::In<wire::Found>& found) {
    for (const std::uint64_t number : found.items) found_[number].insert(found.holder);
  }

  void check_answer(const wire::In<wire::Listed>& listed) {
    check(listed.items.size() == sought_.size(), "each question has an answer");
    for (std::size_t i = 0; i < sought_.size(); ++i) {
      const auto [number, limit] = sought_[i];
      const auto [fate, is_whole_list] = listed.items[i];
      const std::set<Address>& named = found_[number];
      check_holders(number, fate == wire::Fate::kFreed, named);
      if (fate == wire::Fate::kFreed) continue;
      check(std::ranges::count(sought_, number, &wire::Sought::number) > 1 ||
                (is_whole_list ? named.size() <= limit : named.size() == limit),
            "it names as many as it may");
      for (const Address& holder : holders_.at(number)) {
        const bool is_sure = !unsure_.contains({number, holder});
        check(!is_whole_list || !is_sure || named.contains(holder), "it leaves out no holder");
      }
    }
    found_.clear();
  }

  void check_holders(std::uint64_t number, bool is_freed, const std::set<Address>& named) {
    check(is_freed == !holders_.contains(number), "its fate is true");
    check(is_freed ? named.empty() : std::ranges::includes(holders_.at(number), named),
          "it names only holders");
  }

  void check_answer(const wire::In<wire::Confirm>& confirm) { check_are_freed(confirm.items); }

  void check_answer(const wire::In<wire::Drop>& drop) {
    check_are_freed(drop.items);
    answer(wire::Dropped{drop.route, drop.batch});
  }

  void check_answer(const wire::In<wire::Probe>& probe) { answer(wire::Probed{probe.route, 1}); }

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
  std::vector<std::uint64_t> located_;  // By the last Locate.
  std::vector<wire::Sought> sought_;    // By the last Lookup.
  std::map<std::uint64_t, std::set<Address>> found_;
  int unanswered_frees_ = 0;
  bool answers_all_ = false;
};

}  // namespace

void run(Input& input) { play<Owner>(input); }

}  // namespace plasmid::fuzz
