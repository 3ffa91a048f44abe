// A worker's calls on datasets, as src/datasets/client/datasets.cc and Client::drain make them. It
// checks that an open dataset has its bytes, and keeps them (1a, 10e).
#pragma once

#include <functional>
#include <map>

#include "sim/cluster/files.h"

namespace plasmid::sim {

class Client;

class DatasetCalls {
 public:
  DatasetCalls(Client& client, World& world, const Files& files)
      : client_(client), world_(world), files_(files) {}

  void put(DatasetRecord& dataset);
  void open(DatasetRecord& dataset) { ask(dataset, dataset.key.is_path()); }
  void free(const DatasetRecord& dataset);
  void list(std::function<void(const wire::DatasetCopy&)> on_copy);
  // Gives up after so many ticks.
  void drain(std::uint64_t ticks);
  // Closes a dataset, or gives up on an open or a put. False if there was none.
  bool close_any();
  // The connection is being closed, which fails the calls that wait.
  void withdraw_puts();

  // False if the reply is to some other call.
  bool on_reply(const wire::Message& message);
  // Returns its next deadline.
  Time on_time();

 private:
  struct Open {
    DatasetRecord& dataset;
    bool is_put;
    std::string directory{};  // That it is loading, or has open.
    bool is_open = false;
    bool is_sealed = false;
    Time loaded_at = kNever;
    Time next_report = kNever;
  };

  using Handler = std::function<void(const wire::Message&)>;

  void ask(DatasetRecord& dataset, bool can_load);
  template <class M, class... Fields>
  void send_about(const Open& put, Fields... fields);
  void withdraw(const Open& put);
  void on_open_reply(wire::Tag tag, Open& open, const wire::Message& message);
  void check_bytes(const Open& open, std::string_view rule);
  // For one reply.
  wire::Tag expect(Handler handle);
  void send_drain(wire::Drain::Step step, std::function<void(const wire::Undrained&)> then);
  void poll_drain();

  Client& client_;
  World& world_;
  const Files& files_;
  std::map<wire::Tag, Open> opens_;
  std::map<wire::Tag, Handler> others_;

  struct Drain {
    Time began;
    Time gives_up;
    std::uint64_t stops;
    Time next_poll = kNever;
  };
  std::optional<Drain> drain_;
};

}  // namespace plasmid::sim
