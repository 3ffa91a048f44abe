// A worker's calls about keys, as src/client/keys.cc makes them, and the checks of their answers.
#pragma once

#include <functional>
#include <string>

#include "sim/cluster/world.h"
#include "wire/key_messages.h"

namespace plasmid::sim {

class Client;

class KeyCalls {
 public:
  // Told of each object that a key is seen to name, or that has been mended.
  using OnNamed = std::function<void(Object&)>;

  KeyCalls(Client& client, World& world) : client_(client), world_(world) {}

  // REQUIRES: this worker has just saved the object.
  void write(Object& object, const std::string& key, const OnNamed& on_named);
  // It waits until give_up(), if it must.
  wire::Tag look_up(JobRecord& job, const std::string& key, bool waits, const OnNamed& on_named);
  void give_up(wire::Tag lookup, const JobRecord& job, const std::string& key, Time start);
  void list(JobRecord& job, const OnNamed& on_named);

 private:
  template <class M>
  wire::Tag await(const JobRecord& job, std::function<void(const wire::In<M>&)> on_answer,
                  const std::function<void()>& on_none);
  void settle(wire::Tag write, Object& loser, Object& first, const OnNamed& on_named);
  void mend(Object& first, const Object& twin, std::uint64_t offset, const OnNamed& on_named);
  void end(wire::Tag write, Object& object);
  Object* judge(JobRecord& job, const std::string& key, const Ref* ref, Time start);

  Client& client_;
  World& world_;
};

}  // namespace plasmid::sim
