// Replaces ISA-L's CRC in the fuzzers with one that ignores the bytes. A fuzzer cannot guess a
// checksum, so with the real one it would test little but the comparison.
#include <isa-l/crc.h>

unsigned int crc32_iscsi(unsigned char* /*buffer*/, int /*len*/, unsigned int /*init_crc*/) {
  return ~0U;
}
