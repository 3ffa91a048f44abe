#include "sim/checks/wiretap.h"

#include "sim/engine/describe.h"
#include "wire/job_messages.h"
#include "wire/owner_messages.h"
#include "wire/repair_messages.h"

namespace plasmid::sim {

Wiretap::Books& Wiretap::books_of(std::uint64_t socket) {
  if (socket >= books_.size()) books_.resize(socket + 1);
  return books_[socket];
}

void Wiretap::on_frame(const End& end, const wire::FrameWriter::Unsent& frame,
                       const Memory& memory) {
  const auto header = load<wire::FrameHeader>(frame.head);
  run_.hash(header.header_check);
  const Bytes body = frame.head.subspan(sizeof header, header.body_size());
  Bytes messages = body.last(header.message_bytes);
  const bool keeps_books = !run_.scenario.is_experiment;
  if (keeps_books) books_of(end.socket).written += frame.head.size();
  while (const auto message = wire::take_message(messages)) {
    ++sent_[message->kind];
    if (run_.prints_trace()) run_.note("n{} > n{} {}", end.node, end.far_node, describe(*message));
    if (keeps_books) on_message(end, *message);
    if (keeps_books) on_credit_message(end, *message);
  }
  if (!keeps_books) return;

  auto extent = frame.payload.begin();
  for (std::size_t i = 0; i < header.pieces; ++i) {
    const auto piece = load<wire::Piece>(body.subspan(i * sizeof(wire::Piece)));
    on_piece(end, piece, piece.payload_size() > 0 ? (extent++)->of(*memory) : Bytes());
  }
  if (in_flight_[end.node] > run_.scenario.inflight_bytes) {
    run_.violate("4a budget", "n{} has {} bytes in flight", end.node, in_flight_[end.node]);
  }
}

void Wiretap::on_message(const End& end, const wire::Message& message) {
  const std::uint64_t position = books_of(end.socket).written;
  auto& coming = books_of(end.socket ^ 1).coming;
  if (const auto grant = message.as<wire::Grant>()) {
    coming.push_back({Arrival::Kind::kGrant, position, *grant});
    charge(end, grant->length);
  } else if (const auto offer = message.as<wire::Offer>(); offer && !wire::is_image(offer->ref)) {
    Presence& there = catalog_.presence(catalog_.at(offer->ref.id), end.far_node);
    ++there.offers;
    if (wire::is_placement(offer->keep)) there.placement_offered = run_.now();
  } else if (const auto commit = message.as<wire::Commit>(); commit && commit->tag != 0) {
    commits_[{end.far_node, commit->share, commit->tag}].assign(commit->items.begin(),
                                                                commit->items.end());
  } else if (const auto done = message.as<wire::Committed>(); done && done->has_all != 0) {
    // The Census would miss the commit of a copy that is dropped in the same round.
    for (const std::uint64_t number : commits_[{end.node, done->share, done->tag}]) {
      if (Object* object = catalog_.find({done->share, number}))
        catalog_.presence(*object, end.node).is_provisional = false;
    }
  } else if (const auto ack = message.as<wire::Ack>()) {
    coming.push_back({Arrival::Kind::kAck, position, {}, ack->pieces});
  } else if (const auto pong = message.as<wire::OwnerPong>()) {
    coming.push_back({Arrival::Kind::kOwnersAnswer, position, {}, 0, {}, pong->owner});
  } else if (const auto confirm = message.as<wire::Confirm>()) {
    coming.push_back({Arrival::Kind::kOwnersAnswer, position, {}, 0, {}, confirm->route.owner});
  }
}

// Credit counts as in flight for as long as its sender may spend it.
void Wiretap::on_credit_message(const End& end, const wire::Message& message) {
  const std::uint64_t position = books_of(end.socket).written;
  auto& coming = books_of(end.socket ^ 1).coming;
  if (const auto credit = message.as<wire::Credit>()) {
    coming.push_back(
        {.kind = Arrival::Kind::kCredit, .position = position, .charge = credit->bytes});
    charge(end, credit->bytes);
  } else if (const auto said = message.as<wire::Credited>()) {
    spend_credit(end, said->returned);
    coming.push_back(
        {.kind = Arrival::Kind::kCreditReturned, .position = position, .charge = said->returned});
  } else if (const auto offer = message.as<wire::Offer>();
             offer && offer->held == wire::Offer::kWithBytes) {
    spend_credit(end, wire::credit_for(offer->ref.size));
    books_of(end.socket)
        .unasked.push_back({offer->ref.id, 0, static_cast<std::uint32_t>(offer->ref.size)});
  }
}

void Wiretap::spend_credit(const End& end, std::uint64_t bytes) {
  std::uint64_t& credit = books_of(end.socket).credit;
  if (bytes > credit)
    run_.violate("4a granted", "n{} overdraws its credit at n{}", end.node, end.far_node);
  credit -= std::min(bytes, credit);
}

void Wiretap::on_piece(const End& end, const wire::Piece& piece, Bytes payload) {
  Books& books = books_of(end.socket);
  auto& open = piece.is_unasked != 0 ? books.unasked : books.to_answer;
  const auto answered =
      std::ranges::next(open.begin(), static_cast<std::ptrdiff_t>(piece.overtakes), open.end());
  if (answered == open.end() || (!piece.is_missing() && piece.length != answered->length)) {
    return run_.violate("4a granted", "n{} sends n{} what was not granted", end.node, end.far_node);
  }
  const wire::Grant grant = *answered;
  open.erase(answered);
  if (piece.overtakes > 0 && grant.express == 0) {
    run_.violate("4a granted", "n{} answers n{} out of turn", end.node, end.far_node);
  }
  if (run_.prints_trace()) {
    run_.note("n{} > n{} {} {} block={} age={}", end.node, end.far_node,
              piece.is_missing() ? "missing" : "piece", short_name(grant.object), grant.block,
              piece.lease_age_ms);
  }
  books.written += payload.size();
  const auto kind = piece.is_missing() ? Arrival::Kind::kMissing : Arrival::Kind::kPiece;
  const Arrival arrival{kind,
                        books.written,
                        grant,
                        0,
                        payload,
                        {},
                        piece.needs_ack == 0,
                        piece.is_unasked != 0 ? wire::credit_for(grant.length) : grant.length};
  books_of(end.socket ^ 1).coming.push_back(arrival);
  if (piece.is_missing()) return;
  charge(end, piece.length);
  if (!arrival.is_copied) return books.unacknowledged.push_back({piece.length, books.copied});
  books.copied += piece.length;
  if (!payload.empty()) books.being_copied.push_back(arrival);
}

void Wiretap::on_frame_written(const End& end) {
  if (run_.scenario.is_experiment) return;
  for (const Arrival& arrival : std::exchange(books_of(end.socket).being_copied, {}))
    check_payload(end.node, end.far_node, arrival);
}

void Wiretap::on_delivered(const End& end) {
  if (!run_.scenario.is_experiment) note_delivered(end, books_of(end.socket).copied);
}

void Wiretap::note_delivered(const End& end, std::uint64_t copied) {
  std::uint64_t& delivered = books_of(end.socket).delivered;
  if (copied > delivered) charge(end, -static_cast<std::int64_t>(copied - delivered));
  delivered = std::max(delivered, copied);
}

void Wiretap::on_read(const End& end, std::uint64_t count) {
  if (run_.scenario.is_experiment) return;
  Books& books = books_of(end.socket);
  books.read += count;
  for (; !books.coming.empty() && books.coming.front().position <= books.read;
       books.coming.pop_front()) {
    on_arrival(end, books.coming.front());
  }
}

void Wiretap::on_arrival(const End& end, const Arrival& arrival) {
  Books& books = books_of(end.socket);
  switch (arrival.kind) {
    case Arrival::Kind::kGrant:
      return books.to_answer.push_back(arrival.grant);
    case Arrival::Kind::kCredit:
      books.credit += arrival.charge;
      return;
    case Arrival::Kind::kAck:
      for (std::uint64_t i = 0; i < arrival.pieces && !books.unacknowledged.empty(); ++i) {
        charge(end, -std::int64_t{books.unacknowledged.front().first});
        note_delivered(end, books.unacknowledged.front().second);
        books.unacknowledged.pop_front();
      }
      return;
    case Arrival::Kind::kOwnersAnswer:
      if (!catalog_.has_owner(arrival.owner)) return;
      catalog_.owner(arrival.owner).last_answered[end.node] = run_.now();
      return;
    case Arrival::Kind::kPiece:
      on_landed(end, arrival);
      [[fallthrough]];
    case Arrival::Kind::kMissing:
    case Arrival::Kind::kCreditReturned:
      return charge(end, -static_cast<std::int64_t>(arrival.charge));
  }
}

// A sender that has given up the connection has rightly let go of the bytes too.
void Wiretap::on_landed(const End& end, const Arrival& arrival) {
  landed_bytes_[end.node] += arrival.payload.size();
  if (catalog_.find(arrival.grant.object) == nullptr) return;
  catalog_.presence(catalog_.at(arrival.grant.object), end.node).last_block = run_.now();
  if (!arrival.is_copied && !books_of(end.socket ^ 1).is_closed)
    check_payload(end.far_node, end.node, arrival);
}

void Wiretap::check_payload(NodeId from, NodeId to, const Arrival& arrival) {
  if (arrival.payload.empty() || catalog_.find(arrival.grant.object) == nullptr) return;
  Object& object = catalog_.at(arrival.grant.object);
  if (catalog_.presence(object, from).may_look_wrong) return;
  Bytes truth = object.content.block(arrival.grant.block);
  if (arrival.grant.slice.block_length != 0)
    truth = truth.subspan(arrival.grant.slice.offset, arrival.grant.length);
  if (std::memcmp(arrival.payload.data(), truth.data(), truth.size()) == 0) return;
  run_.violate("1b sent bytes", "what n{} sent n{} as block {} of {} is not that, or has changed",
               from, to, arrival.grant.block, short_name(object.ref.id));
}

void Wiretap::charge(const End& end, std::int64_t bytes) {
  books_of(end.socket).in_flight += bytes;
  in_flight_[end.node] += bytes;
}

void Wiretap::on_closed(const End& end) {
  if (run_.scenario.is_experiment) return;
  Books& books = books_of(end.socket);
  in_flight_[end.node] -= std::exchange(books.in_flight, 0);
  books.is_closed = true;
}

}  // namespace plasmid::sim
