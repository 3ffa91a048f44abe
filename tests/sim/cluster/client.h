// A worker: it speaks to its node as src/client does, owns objects through a real Directory, and
// checks that its views stay as they should (1a, 1d).
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "ownership/directory/directory.h"
#include "sim/cluster/dataset_calls.h"
#include "sim/cluster/job_calls.h"
#include "sim/cluster/key_calls.h"
#include "sim/cluster/world.h"
#include "sim/engine/process.h"

namespace plasmid::sim {

class Client final : public Process {
 public:
  struct NewObject {
    std::uint64_t size;
    NodeId home;
  };
  struct Saving {
    std::uint64_t copies = 1;
    JobRecord* job = nullptr;
    const Content* content = nullptr;  // For a job's one object, in place of new bytes.
  };
  using OnSaved = std::function<void(Object&)>;
  using OnAllSaved = std::function<void(const Objects& saved, std::size_t failed)>;

  Client(World& world, OwnerId id, NodeId node, Memory memory, Process& node_process,
         const Files& files);

  OwnerId id() const { return id_; }
  NodeId node() const { return node_; }
  Owner& owner() { return owner_; }
  bool is_usable() const { return !is_closed_ && !is_dead_ && !is_paused(); }
  DatasetCalls& datasets() { return datasets_; }
  JobCalls& jobs() { return jobs_; }
  KeyCalls& keys() { return keys_; }
  bool is_dead() const { return is_dead_; }
  bool is_idle() const { return replies_.empty() && !put_run_; }

  // A put, or a scatter if any home is another node.
  void save(const std::vector<NewObject>& objects, OnSaved on_saved) {
    save(objects, {}, std::move(on_saved));
  }
  void save(const std::vector<NewObject>& objects, Saving saving, OnSaved on_saved);
  void save_in_batches(std::vector<NewObject> objects, std::uint64_t copies, OnAllSaved on_done);
  // Small ones, one at a time, unless it is in such a run already.
  void put_in_a_run(std::vector<std::uint64_t> sizes, OnSaved on_saved);
  void get(const std::vector<Object*>& objects, bool verify = true);
  // Does not verify, and says how many of the objects failed.
  void get_then(const std::vector<Object*>& objects, std::function<void(std::size_t)> on_done);
  // Some blocks, if the object is large.
  void get_range(Object& object);
  void stream(const std::vector<Object*>& objects);
  // Whatever it has a view of, if anything.
  void adopt(const OnSaved& on_saved);
  void push(const std::vector<Object*>& objects, NodeId to);
  void throttle(NodeId to);
  // These two REQUIRE that the objects have one owner.
  void free(const std::vector<Object*>& objects);
  void locate(const std::vector<Object*>& objects);
  // Asks again each tick until nothing remains, for so many ticks at most.
  void drain(std::uint64_t ticks);
  void end_drain();
  void cancel_any();
  void release_views(std::size_t keep);
  void close();
  // The end of what it had written may be lost.
  void die();

  // The two halves of its socket.
  Buffer to_node;
  Buffer from_node;

 private:
  friend class BatchedSave;
  friend class DatasetCalls;
  friend class JobCalls;
  friend class KeyCalls;

  struct View {
    Object* object;
    std::uint64_t offset;
  };
  struct Pending {
    std::function<void(std::span<const wire::Outcome>)> on_outcomes = [](auto) {};
    std::function<void()> on_cancelled = [] {};
    std::vector<Object*> streamed{};  // Null once it has come.
    // For a reply that has no items.
    std::function<void(const wire::Message&)> on_answer = [](const wire::Message&) {};
    bool has_view = false;  // Which `on_cancelled` releases.
    // If set, it takes the place of all those.
    std::function<void(const wire::Message&)> on_any_reply{};
  };

  struct PutRun {
    std::vector<std::uint64_t> sizes;  // The next is the last.
    OnSaved on_saved;
  };

  Time step() override;
  void take_put_step();
  void put_small(Ref ref, Saving saving, const OnSaved& on_put, const OnSaved& on_saved);
  void schedule_put_step();
  static MayGrow memory_of(OwnerId id);
  void on_owner_message(const wire::Message& message);
  void on_reply(const wire::Message& message);
  void poll_drain(std::uint64_t ticks);
  Buffer& outbox();
  wire::Tag expect(Pending pending);
  template <class M, class Handle>
  wire::Tag expect_answer(Handle handle, std::function<void()> on_cancelled = [] {}) {
    return expect({.on_cancelled = std::move(on_cancelled),
                   .on_answer = [handle](const wire::Message& reply) mutable {
                     handle(reply.as<M>().value());
                   }});
  }
  // The refs of jobs' objects have their ids.
  void allocate(const std::vector<Ref>& refs, std::uint64_t copies, const OnSaved& on_saved);
  std::vector<Object*> write(std::vector<Ref> refs, std::span<const wire::Outcome> offsets);
  Pending expect_saved(const std::vector<Object*>& objects, std::uint64_t copies,
                       const OnSaved& on_saved, std::optional<Time> since = {});
  void abandon(const std::vector<Object*>& objects);
  void on_streamed(const wire::In<wire::Streamed>& streamed, Pending pending);
  void gather(const std::vector<Object*>& objects, wire::Tag verify, Time began);
  void ask_for_check(const View& view, wire::Tag verify, Time began);
  void on_vouched_for(const View& view, Time began);
  // False if it is found damaged.
  bool on_got(Object& object, std::uint64_t offset, bool verify);
  void check_bytes(const View& view, std::string_view rule);

  World& world_;
  OwnerId id_;
  NodeId node_;
  Memory memory_;
  Process& node_process_;
  Owner& owner_;
  Directory directory_;
  DatasetCalls datasets_;
  JobCalls jobs_{*this, world_};
  KeyCalls keys_{*this, world_};
  std::map<ObjectId, const Content*> contents_;
  wire::Tag next_tag_ = 1;
  std::map<wire::Tag, Pending> replies_;
  std::vector<View> views_;
  std::optional<PutRun> put_run_;
  Time next_put_step_ = kNever;
  std::uint64_t drain_ticks_ = 0;
  Time next_drain_ = kNever;
  bool is_closed_ = false;
  bool is_dead_ = false;
};

}  // namespace plasmid::sim
