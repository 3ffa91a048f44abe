// Holds back peers' questions whose answers are much longer than they are, while earlier answers
// have not left this node. The peers then take turns, and a repeat takes the place of a question
// that still waits. See journal/long-answers.md.
#pragma once

#include <deque>
#include <functional>

#include "jobs/cluster.h"

namespace plasmid::jobs {

class AnswerQueue {
 public:
  using Answer = std::function<void(PeerId from, const wire::Message& question)>;

  AnswerQueue(Cluster& cluster, Answer answer) : cluster_(cluster), answer_(std::move(answer)) {}

  // False if the message is to be dealt with now.
  bool holds_back(PeerId link, const wire::Message& message);
  void on_reset(PeerId peer);
  // Once in a round, before any answer of that round is made.
  void begin_round();
  Time deadline() const { return turns_.empty() ? kNever : look_at_; }

 private:
  struct Question {
    wire::Tag tag;
    Buffer encoded;
  };
  struct Served {
    Time at;
    std::size_t unmade = 0;  // Answers that are not yet in its link's backlog.
  };

  bool take_room_for_answer(PeerId peer);
  void forget_the_served();

  Cluster& cluster_;
  const Answer answer_;
  Map<PeerId, std::deque<Question>> waiting_;
  std::deque<PeerId> turns_;    // Those that are in `waiting_`.
  Map<PeerId, Served> served_;  // Their answers may not have left.
  Time look_at_;
  bool is_answering_ = false;
};

}  // namespace plasmid::jobs
