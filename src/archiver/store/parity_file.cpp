#include "archiver/store/parity_file.h"

#include <algorithm>

#include "archiver/store/sealed_file.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::archive {
namespace {

constexpr uint64_t kParityParts = 16;

struct Parity {
  uint64_t size = 0;  // Of the file.
  std::vector<uint64_t> checksums;
  Bytes sum;
  TERCET_FIELDS(size, checksums, sum)
};

void add_to_parity(Bytes& sum, ByteView part) {
  std::ranges::transform(sum, part, sum.begin(), std::bit_xor<char>());
}

// Beyond the `end` it has zeros.
Result<Bytes> read_part(File& file, uint64_t end, uint64_t number, uint64_t length) {
  Bytes part(length, 0);
  const uint64_t begin = std::min(end, number * length);
  TERCET_TRY(file.reread(begin, std::span(part).first(std::min(length, end - begin))));
  return part;
}

// As if the file had that size.
Result<Parity> compute_parity(File& file, uint64_t size) {
  const Result<uint64_t> present = file.size();
  TERCET_TRY(present);
  Parity parity{.size = size, .sum = Bytes(size / kParityParts + 1, 0)};
  for (uint64_t number = 0; number < kParityParts; ++number) {
    const Result<Bytes> part = read_part(file, std::min(size, *present), number, parity.sum.size());
    TERCET_TRY(part);
    parity.checksums.push_back(checksum(*part));
    add_to_parity(parity.sum, *part);
  }
  return parity;
}

}  // namespace

std::string parity_file_of(const std::string& file) { return "parity-" + file; }

Result<> write_parity_if_missing(Disk& disk, const Secret& key, const std::string& file) {
  if (verify_sealed_file(disk, key, parity_file_of(file))) return {};
  const auto opened = disk.open(file);
  TERCET_TRY(opened);
  const Result<Parity> parity =
      (*opened)->size().and_then([&](uint64_t size) { return compute_parity(**opened, size); });
  TERCET_TRY(parity);
  auto writer = SealedFileWriter::create(disk, key, parity_file_of(file));
  TERCET_TRY(writer);
  Result<> written = writer->add(encode(*parity)).and_then([&] { return writer->finish(); });
  if (!written) writer->abandon();
  return written;
}

Result<> mend_by_parity(Disk& disk, const Secret& key, const std::string& file) {
  std::optional<Parity> sound;
  TERCET_TRY(read_sealed_file(disk, key, parity_file_of(file),
                              [&](ByteView record) { sound = decode<Parity>(record); }));
  if (!sound || sound->checksums.size() != kParityParts) return fail("its parity is malformed");
  const auto opened = disk.open(file);
  TERCET_TRY(opened);
  File& damaged = **opened;
  const Result<Parity> present = compute_parity(damaged, sound->size);
  TERCET_TRY(present);

  std::vector<uint64_t> changed;
  for (uint64_t number = 0; number < kParityParts; ++number) {
    if (present->checksums[number] != sound->checksums[number]) changed.push_back(number);
  }
  if (changed.size() != 1) return fail("{} of its parts have changed", changed.size());

  TERCET_TRY(damaged.truncate(sound->size));
  Result<Bytes> part = read_part(damaged, sound->size, changed[0], sound->sum.size());
  TERCET_TRY(part);
  add_to_parity(*part, present->sum);
  add_to_parity(*part, sound->sum);
  const uint64_t begin = changed[0] * part->size();
  TERCET_TRY(damaged.write(begin, ByteView(*part).substr(0, sound->size - begin)));
  TERCET_TRY(damaged.sync());
  return verify_sealed_file(disk, key, file);
}

}  // namespace tercet::archive
