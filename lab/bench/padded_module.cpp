#include "lab/bench/padded_module.h"

#include "lab/load/random.h"

namespace tercet::bench {

Bytes padded_module(Bytes wasm, uint32_t kib) {
  if (kib == 0) return wasm;
  const uint32_t size = kib << 10;
  Bytes section = "\7padding";
  load::Random random(load::Random::fresh_seed());
  while (section.size() < size / 4) section += static_cast<char>(random.below(256));
  section.resize(size);

  wasm += '\0';  // A custom section. Its size follows, in five bytes of LEB128.
  for (const int shift : {0, 7, 14, 21}) wasm += static_cast<char>(0x80 | (size >> shift & 0x7f));
  wasm += static_cast<char>(size >> 28);
  return wasm + section;
}

}  // namespace tercet::bench
