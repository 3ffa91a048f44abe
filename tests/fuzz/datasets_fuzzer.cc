// Four real nodes open, put, free and drain datasets, while the input forges their messages, delays
// or fails their file jobs, stalls their loaders, resets their links and restarts them.
//
// No node may crash. Unless something was forged, every dataset that is opened has the right bytes
// for as long as it is held, and once the faults are over every request is answered, a path fails
// only for want of room, and freeing the puts leaves nothing but cache.
#include <deque>
#include <map>
#include <memory>

#include "cluster_scene.h"
#include "datasets/core/datasets.h"
#include "fake_node.h"
#include "jobs/jobs.h"

namespace plasmid::fuzz {
namespace {

using datasets::Key;

constexpr std::size_t kNodes = 4;
constexpr std::size_t kStoreBytes = 384 * kKiB;
constexpr int kMostRounds = 60;
constexpr int kMostBeatsToRest = 400;

// These are the keys that Forge makes most often.
Key key_of(std::size_t copies, std::size_t number) {
  Key key{static_cast<std::uint8_t>(copies)};
  key.digest.fill(static_cast<std::uint8_t>(number));
  return key;
}

wire::Shape shape_of(const Key& key) {
  static constexpr std::array<std::uint64_t, 3> kSizes{20 * kKiB, 60 * kKiB, 260 * kKiB};
  return {{100, kSizes[key.digest[0] % kSizes.size()]}, kPage};
}

std::byte filling_of(const Key& key) { return std::byte(16 * key.copies + key.digest[0]); }

// Only the first byte of each page is ever written or checked, which is far quicker.
void fill(MutableBytes pages, std::byte value) {
  for (std::size_t offset = 0; offset < pages.size(); offset += kPage) pages[offset] = value;
}

// The name of a directory is the offset of its room. Each end of a room's life spoils its bytes.
class FakeFileHost final : public datasets::FileHost {
 public:
  explicit FakeFileHost(MutableBytes memory) : memory_(memory) {}

  void create(Extent room, const wire::Shape& shape, Done<std::string> done) override {
    sizes_[room.offset] = shape.image_size();
    add(std::move(done), [=, this] {
      spoil(room);
      return std::to_string(room.offset);
    });
  }

  void install(Extent room, bool with_checksums, Done<datasets::Contents> done) override {
    add(std::move(done), [=, this] {
      const std::uint64_t size = sizes_.at(room.offset);
      return datasets::Contents{
          .root = std::to_string(room.offset),
          .checksum = with_checksums ? add_checksums(room.of(memory_), size) : 0};
    });
  }

  void check(Extent /*room*/, std::uint64_t /*checksum*/, Done<void> done) override {
    add(std::move(done), [] { return Result<>(); });
  }

  void mend(Extent room, Done<std::string> done) override {
    add(std::move(done), [=] { return std::to_string(room.offset); });
  }

  void remove(Extent room, Done<void> done) override {
    add(std::move(done), [=, this] {
      spoil(room);
      return Result<>();
    });
  }

  bool finish_job(bool succeeds) {
    if (jobs_.empty()) return false;
    const auto job = std::move(jobs_.front());
    jobs_.pop_front();
    job(succeeds);
    return true;
  }

 private:
  template <class T, class Work>
  void add(Done<T> done, Work work) {
    jobs_.push_back([=](bool succeeds) {
      done(succeeds ? Result<T>(work()) : fail(ErrorCode::kStoreFull, "/dev/shm is full"));
    });
  }

  void spoil(Extent room) { fill(room.of(memory_), std::byte{0xff}); }

  MutableBytes memory_;
  std::map<std::uint64_t, std::uint64_t> sizes_;
  std::deque<std::function<void(bool)>> jobs_;
};

// One life of a node, with a worker that speaks only of datasets.
struct Machine {
  struct Open {
    Key key;
    bool is_answered = false;
    bool is_loading = false;
    bool is_sealed = false;
    bool has_more = false;
    bool only_checks = false;
    std::optional<Extent> held{};
  };

  Machine(const Settings& settings, MutableBytes store, std::vector<Ref>& refs, Time now)
      : memory(store), node(settings, store, refs, now), files(store), layer(node.core(), files) {}

  template <class... Message>
  void say(const Message&... message) {
    wire::append(node.worker(0).outbox(), message...);
    node.hear_worker(0);
  }

  MutableBytes memory;
  FakeNode node;
  FakeFileHost files;
  datasets::Datasets layer;
  std::map<wire::Tag, Open> opens;
  wire::Tag next_tag = 1;
};

class Scene : ClusterScene {
 public:
  explicit Scene(Input& input) : ClusterScene(input, kNodes, kMostRounds) {
    for (std::size_t index = 0; index < kNodes; ++index) start(index);
  }

  void take_step() {
    static constexpr std::array kSteps{
        &Scene::open_path, &Scene::open_path, &Scene::put,         &Scene::put,   &Scene::open_name,
        &Scene::open_name, &Scene::close,     &Scene::free,        &Scene::list,  &Scene::drain,
        &Scene::run,       &Scene::run,       &Scene::run,         &Scene::run,   &Scene::trickle,
        &Scene::trickle,   &Scene::wait,      &Scene::wait,        &Scene::turn,  &Scene::turn,
        &Scene::reset,     &Scene::restart,   &Scene::kill_worker, &Scene::forge, &Scene::forge};
    (this->*input_.pick(kSteps))(*input_.pick(machines_));
    for (auto& machine : machines_) flush(*machine);
  }

  void wind_down() {
    if (has_forged_) return;
    run_until([](const Machine& machine) {
      return std::ranges::all_of(machine.opens,
                                 [](const auto& open) { return open.second.is_answered; });
    });
    for (auto& machine : machines_) {
      while (!machine->opens.empty()) close(*machine);
    }
    // Each node has a catalog of its own, so a founder never hears of a free that went to its heir.
    const Time healed_by = now_ + (2 * kTimeout);
    Core& core = machines_[0]->node.core();
    const auto goes_to_founder = [&](const Key& key) {
      Shares& shares = core.transfer().roster().shares();
      const Share* share = shares.find(wire::named_by(key).share.owner);
      return share == nullptr ||
             core.transfer().peers().address(shares.steward_of(share->id)) == share->owner_node;
    };
    run_until(
        [&](auto&) { return now_ >= healed_by || std::ranges::all_of(puts_, goes_to_founder); });
    for (const Key& key : puts_)
      machines_[0]->say(wire::FreeDataset{machines_[0]->next_tag++, key});
    run_until([](Machine& machine) {
      const Layer::Usage usage = machine.layer.usage();
      return usage.primaries == 0 && machine.node.core().store().used() == usage.evictable_bytes;
    });
  }

 private:
  void start(std::size_t index) {
    static std::vector stores(kNodes, Buffer(kStoreBytes));
    Settings settings = settings_for_new_life(index);
    settings.orphan_time = 100 * kTimeout;
    machines_[index] = nullptr;
    machines_[index] = std::make_unique<Machine>(settings, stores[index], refs_, now_);
  }

  template <class Condition>
  void run_until(Condition is_met) {
    for (int beats = 0;; ++beats) {
      for (int rounds = 0; exchange(); ++rounds) check(rounds < 1000, "nodes fall silent");
      if (std::ranges::all_of(machines_, [&](auto& machine) { return is_met(*machine); })) return;
      check(beats < kMostBeatsToRest, "requests are answered, and frees take effect");
      pass_a_beat();
    }
  }

  void pass_a_beat() {
    now_ += kTimeout / 20;
    for (auto& machine : machines_) {
      machine->node.set_time(now_);
      flush(*machine);
    }
  }

  FakeNode* node_at(const Address& address) {
    return address.port <= kNodes ? &machines_[address.port - 1]->node : nullptr;
  }

  void spread_resets() {
    for (auto& machine : machines_) {
      machine->node.spread_resets([&](const Address& at) { return node_at(at); });
    }
  }

  bool send(Machine& from, const Remote& to, std::size_t most) {
    spread_resets();
    FakeNode* peer = node_at(to.address);
    if (peer == nullptr) from.node.send_to_nobody(to);
    return peer != nullptr && from.node.send_to(*peer, to.purpose, most);
  }

  bool exchange() {
    bool any = false;
    for (auto& machine : machines_) {
      any = finish_loads(*machine) || any;
      any = end_batches(*machine) || any;
      any = machine->files.finish_job(true) || any;
      flush(*machine);

      for (const Remote& peer : machine->node.linked_peers()) {
        any = send(*machine, peer, kStoreBytes) || any;
      }
    }
    return any;
  }

  // A loader says that it has finished a turn after it was told to load.
  static bool finish_loads(Machine& machine) {
    bool any = false;
    for (auto& [tag, open] : machine.opens) {
      if (!std::exchange(open.is_loading, false)) continue;
      machine.say(wire::DatasetProgress{tag, 0, 1});
      any = true;
    }
    return any;
  }

  // As the client does, it cancels a batch's first put once the last is over.
  static bool end_batches(Machine& machine) {
    return std::erase_if(machine.opens, [&](const auto& first) {
             const auto last = machine.opens.find(first.first + 1);
             if (!first.second.has_more ||
                 (last != machine.opens.end() && !last->second.is_answered))
               return false;
             machine.say(wire::Cancel{first.first});
             return true;
           }) > 0;
  }

  // A loader writes at once, since a real one's files are never used again if it is given up.
  void flush(Machine& machine) const {
    machine.node.core().flush();
    const Buffer replies = std::exchange(machine.node.worker(0).inbox(), {});
    for (Bytes rest = replies; const auto message = wire::take_message(rest);) {
      const auto found = machine.opens.find(load<wire::Tag>(message->body));
      if (found != machine.opens.end() && !has_forged_) on_reply(machine, found->second, *message);
    }
  }

  static void on_reply(Machine& machine, Machine::Open& open, const wire::Message& message) {
    const auto image_at = [&](std::span<const char> name) {
      return Extent{std::stoull(std::string(name.begin(), name.end())),
                    shape_of(open.key).image_size()};
    };
    check(!open.is_answered, "a request has one answer");
    if (const auto load = message.as<wire::LoadDataset>()) {
      open.is_loading = true;
      fill(image_at(load->items).of(machine.memory), filling_of(open.key));
      return;
    }
    const auto done = message.as<wire::Done>();
    if (done && !done->items.empty() && !done->items.back().failure &&
        !std::exchange(open.is_sealed, true)) {
      auto [share, number] = wire::named_by(open.key);
      share.node = machine.node.address();
      std::vector numbers{number};
      if (done->items.size() == 2 && !done->items.front().failure) numbers = {number - 1, number};
      return machine.say(wire::Replicate{share, done->tag, open.key.copies}, numbers);
    }
    open.is_answered = true;
    if (const auto opened = message.as<wire::DatasetOpened>()) open.held = image_at(opened->items);
    check(
        open.held || !open.key.is_path() || open.only_checks ||
            message.as<wire::Rejected>()->code == static_cast<std::uint64_t>(ErrorCode::kStoreFull),
        "a path fails only for want of room");
    check_bytes(machine, open);
  }

  static void check_bytes(const Machine& machine, const Machine::Open& open) {
    if (!open.held) return;
    for (std::uint64_t offset = open.held->offset; offset < open.held->end(); offset += kPage) {
      check(machine.memory[offset] == filling_of(open.key), "a dataset has the right bytes");
    }
  }

  void open(Machine& machine, const Key& key, const wire::Shape& shape, std::uint32_t batch = 0,
            std::uint32_t has_more = 0) {
    const bool is_put = !key.is_path() && !shape.parts.empty();
    const std::uint32_t only_checks = !is_put && machine.next_tag % 10 == 9 ? 1 : 0;
    machine.opens[machine.next_tag] = {
        .key = key, .has_more = has_more != 0, .only_checks = only_checks != 0};
    const wire::Tag tag = machine.next_tag++;
    machine.say(wire::OpenDataset{tag, key, shape.unpacked_bytes, tag % 2 != 0 ? 1U : 0U,
                                  only_checks, batch, has_more},
                only_checks != 0 ? std::vector<std::uint64_t>() : shape.parts);
  }

  Key any_put() { return puts_.empty() ? key_of(1, 0) : input_.pick(puts_); }

  void open_path(Machine& machine) {
    const Key key = key_of(0, input_.below(3));
    open(machine, key, shape_of(key));
  }

  // Its catalog is inside it, so one round opens the share.
  static std::optional<ObjectId> reserve(Machine& machine, std::uint8_t copies) {
    Core& core = machine.node.core();
    jobs::Publisher::Waiter waiter{.wake = [] {}};
    std::optional<ObjectId> id = core.tools().jobs->reserve({wire::kDatasetJob}, copies, 1, waiter);
    if (!id) core.flush();
    if (!id) id = core.tools().jobs->reserve({wire::kDatasetJob}, copies, 1, waiter);
    if (id) core.workers().at(machine.node.worker(0).id())->open_puts().reserve(0, *id, 1);
    return id;
  }

  void put(Machine& machine) {
    const auto copies = static_cast<std::uint8_t>(1 + input_.below(3));
    const auto batch = static_cast<std::uint32_t>(machine.next_tag % 3 == 0 ? machine.next_tag : 0);
    for (std::uint32_t left = batch != 0 ? 2 : 1; left-- > 0;) {
      const std::optional<ObjectId> id = reserve(machine, copies);
      if (!id) return;
      const Key& key = puts_.emplace_back(wire::name_of(*id, machine.node.address()));
      open(machine, key, shape_of(key), batch, left);
    }
  }

  void open_name(Machine& machine) { open(machine, any_put(), {}); }

  void close(Machine& machine) {
    if (machine.opens.empty()) return;
    const auto open =
        machine.opens.extract(std::next(machine.opens.begin(), input_.below(machine.opens.size())));
    if (!has_forged_) check_bytes(machine, open.mapped());
    machine.say(wire::Cancel{open.key()});
  }

  void free(Machine& machine) { machine.say(wire::FreeDataset{machine.next_tag++, any_put()}); }
  void list(Machine& machine) { machine.say(wire::ListDatasets{machine.next_tag++}); }

  void drain(Machine& machine) {
    machine.say(wire::Drain{machine.next_tag++, wire::Drain::Step{input_.below(4)}});
  }

  void run(Machine& /*machine*/) {
    for (std::size_t left = 1 + input_.below(12); left > 0 && take_round(); --left) exchange();
  }

  void trickle(Machine& machine) {
    const Address to = address_of(input_.below(kNodes));
    if (to != machine.node.address()) send(machine, {to}, std::size_t{50} << input_.below(13));
  }

  void wait(Machine& /*machine*/) {
    const bool in_silence = input_.one_in(2);
    for (std::size_t left = 1 + input_.below(24); left > 0 && take_round(); --left) {
      pass_a_beat();
      if (!in_silence) exchange();
    }
  }

  void turn(Machine& machine) { machine.files.finish_job(!input_.one_in(3)); }

  void reset(Machine& machine) {
    const Address peer = address_of(input_.below(kNodes));
    if (peer != machine.node.address()) machine.node.hang_up({peer}, Cause::kReset);
  }

  void restart(Machine& machine) {
    const Address address = machine.node.address();
    spread_resets();
    start(address.port - 1);
    for (auto& other : machines_) other->node.on_restart_of(address);
  }

  void kill_worker(Machine& machine) {
    machine.node.drop_worker(0);
    machine.opens.clear();
  }

  // The refs in play are those that the nodes' own images can have.
  void forge(Machine& machine) {
    if (!input_.one_in(4)) return;
    has_forged_ = true;
    if (input_.one_in(4))
      return machine.node.hear_gossip(forge_.any_of(wire::Kinds<wire::Gossip>{}));
    const std::size_t home = input_.below(kNodes);
    refs_.push_back({{OwnerId{2 + (20 * home)}, 1 + input_.below(3)},
                     shape_of(key_of(0, input_.below(3))).image_size(),
                     0,
                     address_of(home),
                     address_of(home)});
    const auto peer = forge_.make<Address>();
    if (peer != machine.node.address()) {
      return machine.node.hear_forged({peer}, message_in(forge_.any_of(wire::DatasetPeerKinds{})));
    }
    extend(machine.node.worker(0).outbox(), forge_.any_of(wire::DatasetRequestKinds{}));
    machine.node.hear_worker(0);
  }

  bool has_forged_ = false;
  std::vector<Key> puts_;
  std::array<std::unique_ptr<Machine>, kNodes> machines_;
};

}  // namespace

void run(Input& input) { play<Scene>(input); }

}  // namespace plasmid::fuzz
