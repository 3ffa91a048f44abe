// Reads every frame as it is written, and keeps its own books: no payload without a grant or
// credit, none over the budget (4a), and none but the object's own bytes, right up to when they are
// read (1b). In an experiment it only counts messages.
#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <tuple>
#include <vector>

#include "sim/cluster/memory.h"
#include "sim/truth/catalog.h"
#include "wire/frame.h"
#include "wire/peer_messages.h"

namespace plasmid::sim {

class Wiretap {
 public:
  // One end of a connection, by Socket::id().
  struct End {
    std::uint64_t socket;
    NodeId node;
    NodeId far_node;
  };

  Wiretap(Run& run, Catalog& catalog)
      : run_(run),
        catalog_(catalog),
        in_flight_(run.scenario.nodes),
        landed_bytes_(run.scenario.nodes) {}

  // REQUIRES: none of the frame has been sent.
  void on_frame(const End& end, const wire::FrameWriter::Unsent& frame, const Memory& memory);
  void on_frame_written(const End& end);
  // The far end's kernel has all that was written.
  void on_delivered(const End& end);
  void on_read(const End& end, std::uint64_t count);
  void on_closed(const End& end);

  const std::vector<std::uint64_t>& landed_bytes() const { return landed_bytes_; }  // By node.
  // How many messages the nodes have sent each other, by kind.
  const Map<std::uint32_t, std::uint64_t>& sent() const { return sent_; }

 private:
  // Something that takes effect when the stream has been read up to `position`.
  struct Arrival {
    enum class Kind : std::uint8_t {
      kGrant,
      kCredit,
      kCreditReturned,
      kAck,
      kPiece,
      kMissing,
      kOwnersAnswer
    };

    Kind kind;
    std::uint64_t position;
    wire::Grant grant{};
    std::uint64_t pieces = 0;
    Bytes payload{};  // In the sender's store.
    OwnerId owner{};
    bool is_copied = false;
    std::uint64_t charge = 0;  // To the node at which it arrives.
  };

  struct Books {
    std::uint64_t written = 0;
    std::uint64_t read = 0;
    std::uint64_t in_flight = 0;
    bool is_closed = false;
    std::list<Arrival> coming;
    std::list<wire::Grant> to_answer;
    std::list<wire::Grant> unasked;
    std::uint64_t credit = 0;
    // With each, the bytes of the copied pieces before it, for which its Ack stands too.
    std::list<std::pair<std::uint32_t, std::uint64_t>> unacknowledged;
    std::uint64_t copied = 0;     // The bytes of all pieces that need no Ack,
    std::uint64_t delivered = 0;  // and of those that are known to have left.
    std::vector<Arrival> being_copied;
  };

  Books& books_of(std::uint64_t socket);
  void on_message(const End& end, const wire::Message& message);
  void on_credit_message(const End& end, const wire::Message& message);
  void spend_credit(const End& end, std::uint64_t bytes);
  void on_piece(const End& end, const wire::Piece& piece, Bytes payload);
  void on_arrival(const End& end, const Arrival& arrival);
  void note_delivered(const End& end, std::uint64_t copied);
  void on_landed(const End& end, const Arrival& arrival);
  void check_payload(NodeId from, NodeId to, const Arrival& arrival);
  void charge(const End& end, std::int64_t bytes);

  Run& run_;
  Catalog& catalog_;
  std::deque<Books> books_;
  std::vector<std::uint64_t> in_flight_;
  std::vector<std::uint64_t> landed_bytes_;
  Map<std::uint32_t, std::uint64_t> sent_;
  std::map<std::tuple<NodeId, OwnerId, wire::Tag>, std::vector<std::uint64_t>> commits_;
};

}  // namespace plasmid::sim
