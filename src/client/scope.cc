#include "plasmid/scope.h"

#include <tuple>
#include <utility>

#include "base/map.h"

namespace plasmid {

Scope::~Scope() { std::ignore = close(); }

Result<Ref> Scope::add(Result<Ref> made) {
  if (made) refs_.push_back(*made);
  return made;
}

std::vector<Result<Ref>> Scope::add(std::vector<Result<Ref>> made) {
  for (const Result<Ref>& ref : made) {
    if (ref) refs_.push_back(*ref);
  }
  return made;
}

Result<> Scope::close(const Wait& wait) {
  const std::vector<Ref> ending = release().ending;
  return ending.empty() ? Result<>() : client_->free(ending, wait);
}

Scope::Contents Scope::release() {
  const Set<ObjectId> kept(kept_.begin(), kept_.end());
  kept_.clear();
  Contents contents;
  for (const Ref& ref : std::exchange(refs_, {})) {
    (kept.contains(ref.id) ? contents.kept : contents.ending).push_back(ref);
  }
  return contents;
}

}  // namespace plasmid
