// Decides which primary to move, when a request finds no hole because primaries cut up the store.
//
// The Compactor takes every image for a pin, and slides objects toward the start of the store. So
// images go toward its end: the lowest that can move goes to the highest hole that takes it. Every
// move is upward, so the moves come to an end.
#pragma once

#include <map>
#include <optional>

#include "datasets/dataset.h"

namespace plasmid::datasets {

class Relocator {
 public:
  Relocator(Site& site, std::map<Key, Dataset>& datasets) : site_(site), datasets_(datasets) {}

  // False if no primary can move. It does not touch the store.
  bool ask_for_move();
  // Begins the move that was asked for, if any, and gives its key.
  std::optional<Key> begin_move();

 private:
  struct Move {
    Key key;
    Extent hole;
    Extent room;  // The end of the hole.
  };

  std::optional<Move> find_move() const;

  Site& site_;
  std::map<Key, Dataset>& datasets_;
  bool is_asked_ = false;
  Time rests_until_ = Time::min();  // After a search that found nothing.
};

}  // namespace plasmid::datasets
