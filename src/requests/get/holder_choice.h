// Says from which holder a gather takes each of its small objects, and sorts them by holder.
//
// An exchange with one more holder costs as much as a dozen more objects in an open one. So where a
// ref names two holders, the objects go to as few as a greedy vertex cover finds. See
// journal/thin-exchanges.md.
//
// A node that is scattering is asked for no scattered object that another has: the job waits for
// it. Nor is a hot home.
#pragma once

#include <boost/container/small_vector.hpp>

#include "transfer/pull/hot_homes.h"
#include "transfer/transfer.h"

namespace plasmid {

class HolderChoice {
 public:
  struct Holder {
    PeerId peer;
    std::uint32_t end = 0;   // Of its objects, once all have taken their places.
    std::uint32_t open = 0;  // Objects that it holds, and for which none is chosen yet.
    std::uint64_t bytes_at_home = 0;
    bool is_asked = false;
    bool is_well = false;
    bool is_spared = false;
  };

  HolderChoice(Transfer& transfer, HotHomes& hot_homes, std::size_t objects)
      : transfer_(transfer), hot_homes_(hot_homes) {
    objects_.reserve(objects);
  }

  void add(const Ref& ref);
  void choose();
  // For each object once, after choose().
  std::uint32_t take_place(std::size_t object) { return holders_[objects_[object].home].end++; }
  // In the order of their first mention, or all readers would begin at the same one.
  std::span<const Holder> holders() const { return {holders_.data(), holders_.size()}; }

 private:
  // Places in `holders_`. They are equal once one has been chosen.
  struct Object {
    std::uint32_t home;
    std::uint32_t second;
  };

  std::uint32_t number_of(PeerId peer);
  bool are_scattered() const { return 2 * scattered_ > objects_.size(); }
  bool spare_hot_homes();
  void cover();
  void assign(Object& object, std::uint32_t holder);

  Transfer& transfer_;
  HotHomes& hot_homes_;
  boost::container::small_vector<Holder, 16> holders_;
  boost::container::small_vector<Object, 16> objects_;
  Map<PeerId, std::uint32_t> numbers_;
  std::size_t scattered_ = 0;  // Objects whose home is not where they were put.
  bool has_choice_ = false;
};

}  // namespace plasmid
