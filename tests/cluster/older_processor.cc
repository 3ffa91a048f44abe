// For LD_PRELOAD. It hides the vector units beyond $WIDEST_VECTORS bits from whoever asks
// libsodium.
#include <dlfcn.h>

#include <cstdlib>

namespace {

int has(int bits, const char* question) {
  const auto real = reinterpret_cast<int (*)()>(dlsym(RTLD_NEXT, question));
  return std::atoi(std::getenv("WIDEST_VECTORS")) >= bits ? real() : 0;
}

}  // namespace

extern "C" int sodium_runtime_has_avx2() { return has(256, __func__); }
extern "C" int sodium_runtime_has_avx512f() { return has(512, __func__); }
