// mutate_modules SEED [FILE...] writes mutated modules to stdout for as long as anyone reads, each
// after its size in four bytes, least significant first. One in eight is made from one of the
// FILEs.
#include <cstdio>
#include <cstdlib>

#include "common/base/files.h"
#include "fuzz/module_mutator.h"

int main(int argc, char** argv) {
  using namespace tercet;
  if (argc < 2) return std::fputs("usage: mutate_modules SEED [FILE...]\n", stderr), 2;
  fuzz::Random random(std::strtoull(argv[1], nullptr, 10));
  std::vector<Bytes> files;
  for (int i = 2; i < argc; ++i) files.push_back(read_file(argv[i]).value());

  while (true) {
    Bytes module = !files.empty() && random() % 8 == 0 ? fuzz::one_of(files, random) : "";
    do module = fuzz::mutate_module(module, random);
    while (random() % 2);
    for (const int shift : {0, 8, 16, 24}) std::putchar(static_cast<int>(module.size() >> shift));
    if (std::fwrite(module.data(), 1, module.size(), stdout) != module.size()) return 0;
  }
}
