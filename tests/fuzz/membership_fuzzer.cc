// Feeds one node's Membership all that other nodes can say, among resets, ticks and the catalog's
// news.
//
// Whatever it hears, it never dials a caller's link or itself, never spins, keeps its dials within
// their budget and its memory bounded, and has a view that another node can agree with.
#include <set>

#include "cluster/membership/membership.h"
#include "forge.h"

namespace plasmid::fuzz {
namespace {

using membership::ViewLink;

constexpr Duration kTimeout = std::chrono::seconds(2);
constexpr std::size_t kMostAbsent = 6;

class Scene final : private membership::ViewLinks {
 public:
  explicit Scene(Input& input) : input_(input) {}

  void take_step() {
    static constexpr std::array kSteps{&Scene::forge, &Scene::forge, &Scene::gossip, &Scene::gossip,
                                       &Scene::greet, &Scene::reset, &Scene::wait,   &Scene::learn};
    (this->*input_.pick(kSteps))();
    if (!input_.one_in(4)) flush();
  }

  void wind_down() {
    flush();
    membership::View view = membership_.view();
    membership::View copy(now_, kMostAbsent);
    const auto records = view.records_unlike({});
    for (const auto& record : records) copy.merge(record);
    for (const auto& record : copy.records_unlike(view.digests())) view.merge(record);
    check(copy.digests() == view.digests(), "two views agree after an exchange");
    const auto is_gone = [](const auto& record) { return record.has(wire::MemberRecord::kGone); };
    check(std::ranges::count_if(records, is_gone) <= int{kMostAbsent}, "tombstones are bounded");
    const auto seconds = static_cast<std::uint64_t>((now_ - kStart) / std::chrono::seconds(1));
    check(membership_.dials() <= (seconds + 3) * membership::kDialsPerSecond, "dials are bounded");
  }

 private:
  static constexpr Time kStart{std::chrono::hours(1)};

  Buffer& outbox(const ViewLink& link) override {
    check(link.peer != address_of(0), "a node has no link to itself");
    check(link.is_dialed || open_.contains(link), "a caller is never dialed back on its own link");
    open_.insert(link);
    sent_.clear();
    return sent_;
  }
  void close(const ViewLink& link) override { open_.erase(link); }

  void flush() {
    membership_.flush();
    check(membership_.deadline() > now_, "a flush leaves nothing due");
  }

  // A link that this node has dialed, or else one that a peer has.
  ViewLink any_link() {
    const ViewLink dialed{address_of(1 + input_.below(kAddresses - 1)), true};
    if (open_.contains(dialed) && !input_.one_in(3)) return dialed;
    return *open_.insert({dialed.peer, false}).first;
  }

  void hear(const ViewLink& link, const Buffer& message) {
    if (!open_.contains(link) || membership_.on_message(link, message_in(message))) return;
    open_.erase(link);
    membership_.on_reset(link);
  }

  void forge() {
    const ViewLink link = any_link();
    hear(link,
         input_.one_in(8) ? forge_.any_of(wire::AllKinds{}) : forge_.any_of(wire::ViewKinds{}));
  }

  void gossip() {
    const ViewLink link = any_link();
    hear(link, forge_.any_of(wire::Kinds<wire::Gossip>{}));
  }

  void greet() {
    const ViewLink link = any_link();
    if (!link.is_dialed) hear(link, forge_.any_of(wire::Kinds<wire::Observe>{}));
    Buffer digests;
    wire::append(digests, wire::Digests{}, membership::View::Digests{});
    hear(link, digests);
  }

  void reset() {
    const ViewLink link = any_link();
    open_.erase(link);
    membership_.on_reset(link);
  }

  void wait() {
    const Duration step = tick_length(kTimeout) * (input_.one_in(8) ? 3 : 1);
    for (std::size_t left = 1 + input_.below(20); left > 0; --left) {
      now_ += step;
      flush();
    }
  }

  void learn() {
    membership_.learn(forge_.make<wire::Life>());
    membership_.note_joined(false);
    membership_.set_draining(input_.one_in(4));
  }

  Input& input_;
  const std::vector<Ref> no_refs_;
  Forge forge_{input_, 6, no_refs_};
  Time now_ = kStart;
  std::set<ViewLink> open_;
  Buffer sent_;
  membership::Membership membership_{
      {.self = address_of(0), .incarnation = 2, .timeout = kTimeout, .most_absent = kMostAbsent},
      now_,
      *this};
};

}  // namespace

void run(Input& input) { play<Scene>(input); }

}  // namespace plasmid::fuzz
