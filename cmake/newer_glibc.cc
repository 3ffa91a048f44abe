// Debian 13's OpenSSL calls strtol by the name that it has in glibc 2.38. That version differs only
// in reading "0b" as the prefix of a binary number.
#include <cstdlib>

extern "C" long __isoc23_strtol(const char* text, char** end, int base) {
  return std::strtol(text, end, base);
}
