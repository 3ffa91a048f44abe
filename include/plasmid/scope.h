// Frees objects when a block of code is left, in whatever way.
//
//     Scope scope(client);
//     auto parts = scope.add(client.put_many(pieces));
//     auto answer = scope.add(client.put(bytes));
//     if (answer) scope.keep(*answer);
#pragma once

#include <cstddef>
#include <vector>

#include "plasmid/client.h"

namespace plasmid {

// For one thread at a time. The Client must outlive it.
class Scope {
 public:
  struct Contents {
    std::vector<Ref> kept;
    std::vector<Ref> ending;
  };

  explicit Scope(Client& client) : client_(&client) {}
  Scope(Scope&&) noexcept = default;
  Scope& operator=(Scope&&) = delete;
  ~Scope();

  // These note the objects that were made, ignore errors, and return their argument unchanged.
  Result<Ref> add(Result<Ref> made);
  std::vector<Result<Ref>> add(std::vector<Result<Ref>> made);

  // The scope will not free this object.
  void keep(const Ref& ref) { kept_.push_back(ref.id); }

  std::size_t added() const { return refs_.size(); }
  std::size_t kept() const { return kept_.size(); }

  // Frees now, for a caller who wants to limit the wait or see the error.
  [[nodiscard]] Result<> close(const Wait& wait = {});
  // Empties the scope without freeing anything.
  Contents release();

 private:
  Client* client_;
  std::vector<Ref> refs_;
  std::vector<ObjectId> kept_;
};

}  // namespace plasmid
