// Feeds the catalog all that nodes can say, among closed connections, restarts and ticks.
//
// Whatever it hears, it answers a call at most once, never spins, changes nothing for a request
// that no part takes, and writes only rows from which it can start again.
#include <set>

#include "catalog/keys_part.h"
#include "catalog/machine.h"
#include "catalog/streams.h"
#include "forge.h"

namespace plasmid::fuzz {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(2);

using Append = void (Forge::*)(Buffer&);

template <class... Ms>
std::vector<Append> messages_of_parts(wire::Kinds<Ms...> /*kinds*/) {
  std::vector<Append> appends;
  ((Ms::kKind >= wire::CatalogRefusal::kKind ? appends.push_back(&Forge::append<Ms>) : void()),
   ...);
  return appends;
}

class Scene {
 public:
  explicit Scene(Input& input) : input_(input) {
    catalog::Machine::first_batch(1).apply_to(disk_);
    for (std::uint64_t id = 1; id < 6; ++id) refs_.push_back({.id = {OwnerId{id}, id}});
    for (std::uint64_t number = 29; number < 35; ++number)
      refs_.push_back({.id = {OwnerId{1}, number}, .kind = RefKind::kOfJob});
    restart();
  }

  void take_step() {
    static constexpr std::array kSteps{&Scene::ask,        &Scene::ask,        &Scene::ask,
                                       &Scene::ask,        &Scene::repeat,     &Scene::connect,
                                       &Scene::forge,      &Scene::close,      &Scene::wait,
                                       &Scene::open_share, &Scene::write_keys, &Scene::ask_keys};
    (this->*input_.pick(kSteps))();
    if (!input_.one_in(4)) commit();
    if (input_.one_in(32)) restart();
  }

  void wind_down() {
    commit();
    const std::size_t keys = machine_->keys().record_count();
    restart();
    check(machine_->keys().record_count() == keys, "the rows have all the keys, and no others");
  }

 private:
  void restart() {
    sessions_.clear();
    machine_.emplace(catalog::Options{kTimeout, 4 * kTimeout, ++starts_ + 1}, now_);
    check(machine_->load(disk_).has_value(), "the catalog starts from its own rows");
  }

  void commit() {
    const catalog::Machine::Round round = machine_->take_round();
    round.batch.apply_to(disk_);
    for (const auto& [id, said] : round.said) {
      for (Bytes rest = said; const auto message = wire::take_message(rest);) {
        const auto data = message->as<wire::CatalogData>();
        if (!data || data->tag == 0 || data->has_more != 0) continue;
        check(unanswered_.erase(data->tag) == 1, "a call has at most one reply");
      }
    }
    check(machine_->deadline() > now_, "a round leaves nothing due");
  }

  void hear(catalog::SessionId id, Bytes messages) {
    while (const auto message = wire::take_message(messages)) {
      if (machine_->on_message(id, *message)) continue;
      std::erase(sessions_, id);
      return machine_->on_closed(id);
    }
  }

  void connect() {
    sessions_.push_back(machine_->open());
    auto hello = forge_.make<wire::CatalogHello>();
    if (!input_.one_in(16)) hello = {0, {}, hello.incarnation, hello.node};
    Buffer encoded;
    wire::append(encoded, hello);
    hear(sessions_.back(), encoded);
  }

  void ask() {
    static const std::vector<Append> kRequests = messages_of_parts(wire::AllKinds{});
    request_.clear();
    (forge_.*input_.pick(kRequests))(request_);
    if (input_.one_in(32)) input_.flip_a_bit(request_);
    repeat();
  }

  JobId any_job() { return JobId{1 + input_.below(2)}; }
  std::string any_key() { return std::string("abab").substr(input_.below(2), 1 + input_.below(3)); }

  // Forged items are too short for the messages that these three carry.
  void open_share() {
    Buffer items;
    wire::append(items, wire::Company{}, std::span<const std::uint64_t>());
    const wire::ShareReport report{OwnerId{1}, any_job(), forge_.make<wire::ShareReport::Step>()};
    wire::append(items, wire::ShareReports{}, std::span(&report, 1));
    request_.clear();
    wire::append(request_, wire::Publish{last_tag_, checksum_of({})}, items);
    repeat();
  }

  void write_keys() {
    Buffer records;
    for (std::size_t left = 1 + input_.below(3); left > 0; --left)
      wire::append(records, forge_.make<wire::KeyRecord>(), any_key());
    request_.clear();
    auto write = forge_.make<wire::WriteKeys>();
    write.job = any_job();
    wire::append(request_, write, records);
    repeat();
  }

  void ask_keys() {
    auto ask = forge_.make<wire::AskKeys>();
    ask.job = any_job();
    request_.clear();
    wire::append(request_, ask, any_key());
    repeat();
  }

  void repeat() {
    if (sessions_.empty()) return connect();
    const bool is_alone = input_.one_in(2);
    if (is_alone) commit();
    const auto before = std::pair(machine_->counts().refusals, machine_->history().revision);
    Buffer data;
    catalog::append_data(data, *unanswered_.insert(++last_tag_).first, request_);
    hear(input_.pick(sessions_), data);
    check(machine_->counts().refusals == before.first ||
              machine_->history().revision == before.second,
          "a bad request changes nothing");
  }

  void forge() {
    using Kinds = wire::Kinds<wire::CatalogHello, wire::CatalogWelcome, wire::CatalogCancel,
                              wire::CatalogPing>;
    if (!sessions_.empty()) hear(input_.pick(sessions_), forge_.any_of(Kinds{}));
  }

  void close() {
    if (sessions_.empty()) return;
    const catalog::SessionId id = input_.pick(sessions_);
    std::erase(sessions_, id);
    machine_->on_closed(id);
  }

  void wait() {
    for (std::size_t left = 1 + input_.below(40); left > 0; --left) {
      machine_->set_time(now_ += kTimeout / 4);
      commit();
    }
  }

  Input& input_;
  std::vector<Ref> refs_;
  Forge forge_{input_, 4, refs_};
  Time now_{std::chrono::hours(1)};
  std::uint64_t starts_ = 0;
  catalog::Rows disk_;
  std::optional<catalog::Machine> machine_;
  std::vector<catalog::SessionId> sessions_;
  Buffer request_;
  wire::Tag last_tag_ = 0;
  std::set<wire::Tag> unanswered_;
};

}  // namespace

void run(Input& input) { play<Scene>(input); }

}  // namespace plasmid::fuzz
