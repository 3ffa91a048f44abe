// Random calls on stores that fill and fragment, from one thread for each socket. Every byte that
// is read is checked. Built with a sanitizer, this checks the client's arithmetic on offsets.
//
//   client_churn SEED TURNS SOCKET...
#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <random>
#include <thread>
#include <vector>

#include "plasmid/client.h"

namespace {

using namespace plasmid;

constexpr std::size_t kMiB = std::size_t{1} << 20;
constexpr std::size_t kLargest = 40 * kMiB;
constexpr std::size_t kMostViews = 200;

void require(bool holds, std::string_view what) {
  if (holds) return;
  std::cerr << what << '\n';
  std::abort();
}

// No fault happens, so only a lack of room may fail a call.
template <class T>
bool has_fitted(const Result<T>& result) {
  if (!result) require(result.error().code == ErrorCode::kStoreFull, result.error().message);
  return result.has_value();
}

class Churn {
 public:
  Churn(Client& client, std::span<const Address> nodes, Bytes noise, unsigned seed)
      : client_(client), nodes_(nodes), noise_(noise), random_(seed) {}

  void take_turn() {
    const std::size_t kind = saved_.empty() ? below(3) : below(8);
    if (kind == 0) scatter();
    if (kind == 1) put_joined();
    if (kind == 2) write_draft();
    if (kind == 3) gather();
    if (kind == 4) stream();
    if (kind == 5) read_range();
    if (kind == 6) adopt();
    if (kind == 7) free_one_in(20);
    if (views_.size() > kMostViews) views_.erase(views_.begin(), views_.end() - (kMostViews / 2));
  }

 private:
  struct Saved {
    Ref ref;
    Bytes bytes;
  };

  std::size_t below(std::size_t end) { return random_() % end; }
  const Saved& any_saved() { return saved_[below(saved_.size())]; }
  PutOptions any_options() { return {.copies = below(8) == 0 ? 2U : 1U}; }

  // Half of the sizes are at or just beside a power of two, where the ways of writing change.
  Bytes any_bytes(std::size_t most_bits) {
    const std::size_t power = std::size_t{1} << below(most_bits + 1);
    const std::size_t beside =
        below(2) == 0 ? power : std::max<std::size_t>(power + below(130), 65) - 65;
    const std::size_t size = std::min(below(2) == 0 ? beside : below(2 * power), kLargest);
    return noise_.subspan(below(noise_.size() - size), size);
  }

  void keep(const Result<Ref>& ref, Bytes bytes) {
    has_fitted(ref) ? saved_.push_back({*ref, bytes}) : free_one_in(3);
  }

  void check(Result<View> view, Bytes expected) {
    if (!has_fitted(view)) return;
    require(std::ranges::equal(view->bytes(), expected), "wrong bytes");
    if (below(8) == 0) {
      const auto own = view->copy_on_write();
      require(own && std::ranges::equal(*own, expected), "wrong bytes in a private mapping");
      std::ranges::fill(*own, std::byte{1});
    } else if (expected.size() < kMiB / 16 && below(4) == 0) {
      views_.push_back(std::move(*view));
    }
  }

  void scatter() {
    const std::size_t most_bits = 10 + below(12);
    const bool stays_here = below(2) == 0;
    std::vector<Bytes> buffers(1 + below(most_bits < 19 ? 400 : 30));
    std::vector<Address> homes;
    for (Bytes& buffer : buffers) {
      buffer = any_bytes(most_bits);
      homes.push_back(nodes_[below(nodes_.size())]);
    }
    const auto refs = stays_here ? client_.put_many(buffers, any_options())
                                 : client_.scatter(buffers, homes, any_options());
    for (std::size_t i = 0; i < refs.size(); ++i) {
      if (has_fitted(refs[i]) || i + 1 == refs.size()) keep(refs[i], buffers[i]);
    }
  }

  void put_joined() {
    const Bytes whole = any_bytes(25);
    std::vector<Bytes> parts{whole};
    while (below(4) != 0) {
      const Bytes last = parts.back();
      parts.back() = last.first(below(last.size() + 1));
      parts.push_back(last.subspan(parts.back().size()));
    }
    keep(client_.put_joined(parts, any_options()), whole);
  }

  void write_draft() {
    const Bytes bytes = any_bytes(25);
    Result<Draft> draft = client_.create(bytes.size(), any_options());
    if (!has_fitted(draft)) return free_one_in(3);
    require(std::ranges::count(draft->buffer(), std::byte{}) == std::ssize(bytes), "old bytes");
    std::ranges::copy(bytes, draft->buffer().begin());
    if (below(4) != 0) keep(draft->seal(), bytes);
  }

  std::vector<Saved> some_saved(std::vector<Ref>& refs) {
    std::vector<Saved> some;
    for (std::size_t count = 1 + below(60); count > 0; --count) {
      refs.push_back(some.emplace_back(any_saved()).ref);
    }
    return some;
  }

  void gather() {
    std::vector<Ref> refs{saved_.back().ref};
    const std::vector<Saved> others = some_saved(refs);
    auto views = client_.get_many(refs, {.verify = below(2) == 0});
    check(std::move(views[0]), saved_.back().bytes);
    for (std::size_t i = 0; i < others.size(); ++i) check(std::move(views[i + 1]), others[i].bytes);
  }

  void stream() {
    std::vector<Ref> refs;
    const std::vector<Saved> some = some_saved(refs);
    Result<Stream> items = client_.stream(refs);
    while (has_fitted(items)) {
      auto item = items->next();
      if (!has_fitted(item) || !*item) return;
      const auto found = std::ranges::find(some, (*item)->ref, &Saved::ref);
      check(std::move((*item)->view), found->bytes);
    }
  }

  void read_range() {
    const auto& [ref, bytes] = below(2) == 0 ? saved_.back() : any_saved();
    const std::size_t offset = below(bytes.size() + 1);
    const std::size_t length = below(bytes.size() - offset + 1);
    check(client_.get_range(ref, {offset, length}), bytes.subspan(offset, length));
  }

  void adopt() {
    const Saved source = any_saved();
    keep(client_.adopt(source.ref), source.bytes);
  }

  void free_one_in(std::size_t period) {
    std::vector<Ref> freed;
    std::erase_if(saved_, [&](const Saved& each) {
      if (below(period) != 0) return false;
      freed.push_back(each.ref);
      return true;
    });
    require(client_.free(freed).has_value(), "a free has failed");
  }

  Client& client_;
  std::span<const Address> nodes_;
  Bytes noise_;
  std::mt19937_64 random_;
  std::vector<Saved> saved_;
  std::vector<View> views_;  // They pin small objects, between which large ones are paged.
};

}  // namespace

int main(int count, char** arguments) {
  require(count > 4, "usage: client_churn SEED TURNS SOCKET SOCKET...");
  const auto seed = static_cast<unsigned>(std::stoul(arguments[1]));
  std::vector<std::uint64_t> noise((kLargest + kMiB) / sizeof(std::uint64_t));
  std::ranges::generate(noise, std::mt19937_64(seed));
  std::vector<Client> clients;
  std::vector<Address> nodes;
  for (const char* path : std::span(arguments + 3, count - 3)) {
    const Client& client = clients.emplace_back(Client::connect(path).value());
    nodes.push_back(client.address_of(client.node()).value());
  }
  std::vector<std::jthread> threads;
  threads.reserve(clients.size());
  for (unsigned index = 0; index < clients.size(); ++index) {
    threads.emplace_back([&, index] {
      Churn churn(clients[index], nodes, std::as_bytes(std::span(noise)), (seed * 100) + index);
      for (auto left = std::stoul(arguments[2]); left > 0; --left) churn.take_turn();
    });
  }
}
