// Intrusive linked lists. A member carries its own hook, so joining a list allocates nothing. It
// can leave in constant time without knowing which list it is in, and it leaves by itself when it
// is destroyed. Much of the node's state is simply which list something is in.
#pragma once

#include <boost/intrusive/list.hpp>

namespace plasmid {

// A type can be in one list for each Tag that it derives a hook from.
template <class Tag>
using ListHook =
    boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>,
                                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <class T, class Tag = T>
using List = boost::intrusive::list<T, boost::intrusive::base_hook<ListHook<Tag>>,
                                    boost::intrusive::constant_time_size<false>>;

// Adds `member` at the back unless it is in the list already.
template <class Members>
void enlist(Members& list, typename Members::reference member) {
  if (Members::node_algorithms::inited(Members::value_traits::to_node_ptr(member))) {
    list.push_back(member);
  }
}

// REQUIRES: !list.empty()
template <class Members>
typename Members::reference take_front(Members& list) {
  auto& member = list.front();
  list.pop_front();
  return member;
}

// `visit` may remove or destroy the member that it is given, but no other.
template <class Members, class Visit>
void for_each_member(Members& list, Visit visit) {
  for (auto next = list.begin(); next != list.end();) visit(*next++);
}

}  // namespace plasmid
