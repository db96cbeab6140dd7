#include "archiver/store/catalog_file.h"

#include "common/base/codec.h"

namespace tercet::archive {
namespace {

Result<CatalogFile> parse_catalog_record(ByteView record) {
  Decoder decoder(record);
  const auto last_block = decoder.take<uint64_t>();
  std::optional<Catalog> catalog = Catalog::parse(decoder.rest());
  if (!catalog) return fail("the catalog is of a later release");
  return CatalogFile{last_block, std::move(*catalog)};
}

}  // namespace

Secret key_of_files(ByteView archive_key) { return derive_secret(archive_key, "archive"); }

bool is_closed_file(const std::string& name) {
  return name.starts_with("entries-") || name.starts_with("snapshot-") || name.starts_with("blob-");
}

Result<CatalogFile> CatalogFile::parse(const Secret& key, ByteView sealed) {
  Bytes record;
  TERCET_TRY(read_sealed_bytes(sealed, key, kName, [&](ByteView only) { record = only; }));
  return parse_catalog_record(record);
}

Bytes CatalogFile::seal(const Secret& key) const {
  return seal_bytes(key, kName, encode(last_block).append(catalog.print()));
}

Result<CatalogFile> CatalogFile::read(Disk& disk, const Secret& key) {
  Bytes record;
  TERCET_TRY(read_sealed_file(disk, key, kName, [&](ByteView only) { record = only; }));
  return parse_catalog_record(record);
}

Result<> CatalogFile::write(Disk& disk, const Secret& key, uint64_t last_block,
                            ByteView printed_catalog) {
  auto writer = SealedFileWriter::create(disk, key, kName);
  TERCET_TRY(writer);
  TERCET_TRY(writer->add(encode(last_block).append(printed_catalog)));
  TERCET_TRY(disk.sync_names());
  TERCET_TRY(writer->finish());
  return disk.sync_names();
}

}  // namespace tercet::archive
