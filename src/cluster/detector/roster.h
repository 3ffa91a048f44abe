// The view of the cluster, as the rest of the node uses it. It gives the Membership its links, and
// keeps the list of the members that this node counts on.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cluster/detector/own_link.h"
#include "cluster/membership/membership.h"
#include "cluster/peers.h"
#include "ownership/directory/ring.h"

namespace plasmid {

class Shares;

class Roster final : private membership::ViewLinks {
 public:
  Roster(const Context& context, Peers& peers);
  ~Roster();

  // The shares of jobs, whose stewards follow from this view.
  Shares& shares() const { return *shares_; }

  OwnLink& own_link() const { return *own_link_; }

  membership::Membership& membership() { return membership_; }
  const membership::Membership& membership() const { return membership_; }
  const Address& self() const { return context_.settings.self; }
  const membership::View& view() const { return membership_.view(); }

  // False if the link must be reset. REQUIRES: is_view_link(link)
  bool on_message(PeerId link, const wire::Message& message);
  void on_reset(PeerId link, Cause cause) {
    if (cause == Cause::kNoDescriptors) membership_.fall_behind();
    membership_.on_reset(view_link(link), cause == Cause::kRefused);
  }

  // The members, this node among them, or none if it is in no cluster. The last closed() of them
  // are down or draining, and each part is in order of address.
  std::span<const Address> nodes() const { return nodes_; }
  std::size_t closed() const { return closed_; }
  // All that are not absent, by address.
  const std::vector<Address>& everyone() const { return everyone_; }
  // A digest of their lives, which is not zero.
  std::uint64_t present_lives() const { return present_lives_ | 1U; }
  // The members, with their racks and states, for choosing where a copy goes.
  const Ring& ring() const { return ring_; }
  // The node's owners begin with different partners, since each may place only one object.
  std::uint32_t take_first_partner() { return first_partner_++; }
  // Rises with each change of the members or of their states.
  std::uint64_t version() const { return version_; }
  Time refreshed_at() const { return refreshed_at_; }
  // When a member last became present.
  Time grew_at() const { return grew_at_; }
  // The latest Member::handed_on_at.
  Time last_left_at() const { return last_left_at_; }
  // The peers whose entries have changed in the refreshes since the last call.
  Set<PeerId> take_changed() { return std::exchange(changed_, {}); }
  // The other members that have not left, nor said that they are leaving. `draining` has said so in
  // a refusal, which may come before the gossip.
  std::size_t others_staying(const Address& draining = {}) const;
  // Silence, or a view that is not whole yet, never makes this true.
  bool has_no_second_member(const Address& draining = {}) const {
    return membership_.has_joined() && others_staying(draining) + (context_.draining ? 0 : 1) < 2;
  }
  // Whether the view has the node down or gone.
  bool is_absent(const Address& node) const;

  bool has_ended(PeerId node, OwnerId owner) const {
    return node != kSelf && view().has_ended(peers_.address(node), owner);
  }

  struct News {
    bool has_changed = false;   // A member has come or gone, or has changed its state.
    std::vector<PeerId> peers;  // Those whose entries in the view have.
  };
  News flush(std::uint64_t free_bytes);
  // Brings nodes() up to date at once. True if it has changed.
  bool refresh();
  void refresh_soon() { refresh_at_ = context_.now; }
  Time deadline() const {
    return std::min({membership_.deadline(), refresh_at_, own_link_->deadline()});
  }

 private:
  Buffer& outbox(const membership::ViewLink& link) override;
  void close(const membership::ViewLink& link) override { peers_.links().disconnect(id_of(link)); }
  void count_everyone();
  bool is_busy() const { return membership_.is_overloaded() || membership_.is_congested(self()); }
  PeerId id_of(const membership::ViewLink& link);
  membership::ViewLink view_link(PeerId link) const {
    return {peers_.address(link), !is_caller_link(link)};
  }

  const Context& context_;
  Peers& peers_;
  membership::Membership membership_;
  std::vector<Address> nodes_;
  std::vector<Address> everyone_;
  std::uint64_t present_lives_ = 0;
  std::size_t closed_ = 0;
  std::size_t gone_ = 0;
  bool has_excused_any_ = false;  // A suspect, because this node was busy.
  Ring ring_;
  std::uint32_t first_partner_ = 0;
  std::uint64_t version_ = 0;
  Time grew_at_ = Time::min();
  Time last_left_at_ = Time::min();
  Set<PeerId> changed_;
  Set<PeerId> unrefreshed_;
  Time refresh_at_ = kNever;
  Time refreshed_at_ = Time::min();
  std::unique_ptr<Shares> shares_;
  std::unique_ptr<OwnLink> own_link_ = std::make_unique<OwnLink>(context_, peers_, *this);
};

}  // namespace plasmid
