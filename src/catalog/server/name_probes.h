// Dials the names that newcomers are waiting for, to see whether they lead to something else.
#pragma once

#include <stop_token>

#include "catalog/machine.h"
#include "catalog/members_part.h"
#include "node/status/survey.h"
#include "node/threads/job_thread.h"

namespace plasmid::catalog {

class NameProbes {
 public:
  NameProbes(wire::Keyring keyring, os::Poller& poller, Machine& machine)
      : keyring_(std::move(keyring)), machine_(machine), thread_(poller) {
    flush();
  }
  ~NameProbes() { stop_.request_stop(); }

  void set_keys(std::vector<wire::Key> keys) { keyring_.keys = std::move(keys); }

  // To be called after each round.
  void flush() {
    machine_.members().allow_dials();
    if (is_dialing_) return;
    std::vector<status::Member> names;
    for (const Address& address : machine_.members().take_dials()) names.push_back({"", address});
    if (names.empty()) return;
    keyring_.cluster = machine_.history().cluster;
    const auto dial = [this, names, keyring = keyring_] {
      const auto answers = status::survey(names, keyring, stop_.get_token());
      thread_.hand_back([this, names, answers] { report(names, answers); });
    };
    is_dialing_ = true;
    if (!thread_.submit(dial)) report(names, std::vector<status::Answer>(names.size()));
  }

 private:
  void report(std::span<const status::Member> names, std::span<const status::Answer> answers) {
    is_dialing_ = false;
    for (std::size_t i = 0; i < names.size(); ++i)
      machine_.members().on_dialed(*names[i].address, answers[i].is_occupied);
  }

  wire::Keyring keyring_;
  Machine& machine_;
  std::stop_source stop_;
  bool is_dialing_ = false;
  JobThread thread_;
};

}  // namespace plasmid::catalog
