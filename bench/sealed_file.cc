// The rival of journal/verifying.md: a large object in a file of its own, under F_SEAL_WRITE.
// It times only the kernel's part and the hash, so it is a floor for that design.
//
//     g++ -O2 -std=c++20 -march=native bench/sealed_file.cc -o sealed_file && ./sealed_file THREADS
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <thread>
#include <vector>
#define XXH_INLINE_ALL
#include <xxhash.h>

constexpr std::size_t kHuge = 2 << 20;
constexpr std::size_t kSize = 3'000'000'000 / kHuge * kHuge;
constexpr int kCollapse = 25;
int threads = 1;

void require(bool holds, const char* what) {
  if (holds) return;
  std::perror(what);
  std::exit(1);
}

void timed(const char* name, auto work) {
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t cpu = std::clock();
  work();
  const std::chrono::duration<double, std::milli> took = std::chrono::steady_clock::now() - began;
  std::printf("%s %.1f ms (CPU %.0f); ", name, took.count(), (std::clock() - cpu) / 1e3);
}

void for_each_page(auto work) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> all;
  for (int i = 0; i < threads; ++i) {
    all.emplace_back([&] {
      for (std::size_t at = 0; (at = next.fetch_add(kHuge)) < kSize;) work(at);
    });
  }
}

char* map(int file, int protection) {
  void* room = mmap(nullptr, kSize + kHuge, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  char* aligned = static_cast<char*>(room) + (-reinterpret_cast<std::size_t>(room) % kHuge);
  require(mmap(aligned, kSize, protection, MAP_SHARED | MAP_FIXED, file, 0) != MAP_FAILED, "mmap");
  return aligned;
}

int main(int count, char** arguments) {
  threads = count > 1 ? std::atoi(arguments[1]) : 1;
  for (int run = 0; run < 3; ++run) {
    const int file = memfd_create("object", MFD_ALLOW_SEALING);
    require(ftruncate(file, kSize) == 0, "ftruncate");
    char* bytes = map(file, PROT_READ | PROT_WRITE);
    timed("new pages", [&] {
      for_each_page([&](std::size_t at) {
        bytes[at] = 0;
        madvise(bytes + at, kHuge, kCollapse);
        require(madvise(bytes + at, kHuge, MADV_POPULATE_WRITE) == 0, "populate");
      });
    });
    timed("fill",
          [&] { for_each_page([&](std::size_t at) { std::memset(bytes + at, 1, kHuge); }); });
    timed("seal", [&] {
      munmap(bytes, kSize);
      require(fcntl(file, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW) == 0, "seal");
    });
    timed("map", [&] { bytes = map(file, PROT_READ); });
    std::atomic<std::uint64_t> sum = 0;
    timed("hash",
          [&] { for_each_page([&](std::size_t at) { sum += XXH3_64bits(bytes + at, kHuge); }); });
    timed("free", [&] {
      munmap(bytes, kSize);
      close(file);
    });
    std::printf("sum %lx\n", sum.load());
  }
}
