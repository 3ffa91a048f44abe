// The questions that fetches put about their objects, and the batches in which they travel.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/intrusive/set.hpp>
#include <map>
#include <optional>
#include <vector>

#include "base/containers.h"
#include "cluster/detector/detector.h"
#include "wire/owner_messages.h"

namespace plasmid {

// Destroying a question takes it out of its line, so the lines never outgrow the fetches.
struct Question : ListHook<Question> {
  explicit Question(const ObjectId& about) : object(about) {}

  // It has been asked, or is waiting to be, and has no answer yet.
  bool is_open() const { return is_linked(); }

  ObjectId object;
  std::uint32_t most_holders = 0;  // How many the owner should name.
};

class Questions;

// A question that no fetch has put. It keeps its own answer.
struct Inquiry
    : Question,
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  using Nodes = boost::container::flat_set<PeerId>;

  Inquiry(Questions& questions, const ObjectId& about);
  // This call must not destroy any inquiry.
  virtual void on_answered() = 0;

  wire::BacklogShare counted;
  bool is_for_owner = false;
  wire::Holds holds = wire::Holds::kWhole;
  std::optional<wire::Listing> listing;
  Nodes named;

 protected:
  ~Inquiry() = default;
};

// Batches the questions that fetches put about their objects: to a peer, whether it holds one, and
// to an owner, who does. Each peer and each owner has at most one batch open. So a failure that
// touches a million objects sends no more at once than one that touches a thousand.
//
// A verdict waits for these answers, so they must not wait behind payload. While the probe link
// overtakes the usual one, the questions take the probe link too.
class Questions {
 public:
  struct Batch {
    Time asked = kNever;
    std::uint64_t tag = 0;
    std::vector<ObjectId> objects{};
  };

  Questions(const Context& context, Peers& peers, const Detector& detector)
      : context_(context),
        peers_(peers),
        detector_(detector),
        next_tag_(context.settings.incarnation) {}

  // Puts the question to a node, or to an owner on it. One that is open keeps its place.
  void ask(const Party& party, Question& question);
  // The batch that has just been answered, or nothing if that answer is a stale one.
  std::optional<Batch> take_answered(const Party& party, std::uint64_t tag, std::size_t answers);

  // Replaces the inquiry's open question, if it has one.
  void inquire(const Party& party, Inquiry& inquiry);
  std::size_t inquiries() const { return inquiry_count_; }
  // Each answer is passed to the inquiries about its object.
  void tell(const ObjectId& id, wire::Holds holds);
  void tell(const ObjectId& id, PeerId named);
  void tell(const ObjectId& id, const wire::Listing& listing);

  // Repeats the open batches, which may have been lost.
  void ask_again(PeerId node);
  // A node says nothing of a share until it finds itself the steward, so its batch is repeated once
  // a tick. The tag stays, and a slow answer still counts.
  void remind(const Party& steward);
  // When the party last answered a batch, if more questions have been waiting ever since.
  Time last_answer(const Party& party) const;
  void on_probe_link_reset(PeerId link);
  // A batch that this pong has overtaken is repeated on the pong's link.
  void on_pong(PeerId link, std::optional<OwnerId> owner, Time asked);
  void on_ended(const Party& owner);
  void flush();
  bool is_flushed() const { return ready_.empty(); }

 private:
  friend struct Inquiry;

  struct Line : ListHook<Line> {
    explicit Line(const Party& to) : party(to) {}

    Party party;
    List<Question> waiting;
    List<Question> sent;
    Batch batch;
    Time reminded = Time::min();
    Time answered = Time::min();
    std::vector<wire::Sought> sought;  // The batch, as it is put to an owner.
    std::optional<PeerId> only_link;  // The batch has been sent on this link, and not on the other.
  };

  using Key = std::pair<PeerId, std::optional<OwnerId>>;

  struct ObjectOf {
    using type = ObjectId;  // NOLINT(readability-identifier-naming): Boost's name.
    const ObjectId& operator()(const Inquiry& inquiry) const { return inquiry.object; }
  };

  template <class Keep>
  void settle(const ObjectId& id, bool is_from_owner, Keep keep);
  bool is_behind_payload(PeerId node) const;
  void start_over(Line& line);
  void send_batch(Line& line);
  void send(const Line& line, PeerId link);

  const Context& context_;
  Peers& peers_;
  const Detector& detector_;
  std::uint64_t next_tag_;  // It starts at random, so an answer to an earlier life matches nothing.
  std::map<Key, Line> lines_;
  List<Line> ready_;  // These have no batch open.
  std::uint64_t inquiry_count_ = 0;
  boost::intrusive::multiset<Inquiry, boost::intrusive::key_of_value<ObjectOf>,
                             boost::intrusive::constant_time_size<false>>
      unanswered_;
};

}  // namespace plasmid
