// A worker: it speaks to its node as src/client does, owns objects through a real Directory, and
// checks that its views stay as they should (1a, 1d).
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "owner/directory.h"
#include "sim/process.h"
#include "sim/world.h"

namespace plasmid::sim {

class Client final : public Process {
 public:
  struct NewObject {
    std::uint64_t size;
    NodeId home;
  };
  using OnSaved = std::function<void(Object&)>;

  Client(World& world, OwnerId id, NodeId node, Memory memory, Process& node_process);

  OwnerId id() const { return id_; }
  NodeId node() const { return node_; }
  Owner& owner() { return owner_; }
  bool is_usable() const { return !is_closed_ && !is_dead_ && !is_paused(); }
  bool is_dead() const { return is_dead_; }
  bool is_idle() const { return replies_.empty(); }

  // A put, or a scatter if any home is another node.
  void save(const std::vector<NewObject>& objects, OnSaved on_saved);
  void get(const std::vector<Object*>& objects, bool verify = false);
  void push(const std::vector<Object*>& objects, NodeId to);
  // REQUIRES: they have one owner.
  void free(const std::vector<Object*>& objects);
  void locate(const Object& object);
  void cancel_any();
  void release_views(std::size_t keep);
  void close();
  // The end of what it had written may be lost.
  void die();

  // The two halves of its socket.
  Buffer to_node;
  Buffer from_node;

 private:
  struct View {
    Object* object;
    std::uint64_t offset;
  };
  struct Pending {
    std::function<void(std::span<const wire::Outcome>)> on_outcomes = [](auto) {};
    std::function<void()> on_cancelled = [] {};
  };

  Time step() override;
  void on_owner_message(const wire::Message& message);
  void on_reply(const wire::Message& message);
  Buffer& outbox();
  wire::Tag expect(Pending pending);
  void seal(wire::Tag tag, const std::vector<NewObject>& objects,
            std::span<const wire::Outcome> offsets, const OnSaved& on_saved);
  void abandon(const std::vector<Object*>& objects);
  void on_got(Object& object, std::uint64_t offset, bool verify);
  void check_bytes(const View& view, std::string_view rule);

  World& world_;
  OwnerId id_;
  NodeId node_;
  Memory memory_;
  Process& node_process_;
  Owner& owner_;
  Directory directory_;
  wire::Tag next_tag_ = 1;
  std::map<wire::Tag, Pending> replies_;
  std::vector<View> views_;
  bool is_closed_ = false;
  bool is_dead_ = false;
};

}  // namespace plasmid::sim
