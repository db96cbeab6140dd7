#include "archiver/store/catalog_file.h"

#include "common/base/codec.h"

namespace tercet::archive {
namespace {

Result<CatalogFile> parse_catalog_records(std::vector<Bytes> records) {
  const bool is_of_format_4 = records.size() < 2;
  while (records.size() < 2) records.emplace(records.begin());
  Decoder decoder{ByteView(records.back())};
  const auto last_block = decoder.take<uint64_t>();
  std::optional<Catalog> catalog = Catalog::parse(
      {records.front(), Bytes(decoder.rest()), records.size() > 2 ? records[1] : Bytes()});
  if (!catalog) return fail("the catalog is of a later release");
  return CatalogFile{last_block, std::move(*catalog), is_of_format_4};
}

std::vector<Bytes> catalog_records(uint64_t last_block, const Catalog::Printed& printed) {
  std::vector<Bytes> records{printed.notes, encode(last_block).append(printed.rest)};
  if (!printed.quorum.empty()) records.insert(records.begin() + 1, printed.quorum);
  return records;
}

}  // namespace

Secret key_of_files(ByteView archive_key) { return derive_secret(archive_key, "archive"); }

bool is_closed_file(const std::string& name) {
  return name.starts_with("entries-") || name.starts_with("snapshot-") ||
         name.starts_with("blob-") || is_annex(name);
}

bool is_annex(const std::string& name) {
  return name.starts_with("bundle-") || name.starts_with("register-");
}

Result<> write_annex(Disk& disk, const Secret& key, const std::string& file, ByteView printed) {
  auto writer = SealedFileWriter::create(disk, key, file);
  TERCET_TRY(writer);
  TERCET_TRY(writer->add(printed));
  return writer->finish();
}

Result<Bytes> read_annex(Disk& disk, const Secret& key, const std::string& file) {
  Bytes printed;
  TERCET_TRY(read_sealed_file(disk, key, file, [&](ByteView only) { printed = only; }));
  return printed;
}

Result<Bytes> open_annex(const Secret& key, const std::string& file, ByteView sealed) {
  Bytes printed;
  TERCET_TRY(read_sealed_bytes(sealed, key, file, [&](ByteView only) { printed = only; }));
  return printed;
}

Result<Bundle> read_bundle(const std::string& file, const ReadAnnex& read) {
  const Result<Bytes> printed = read(file);
  TERCET_TRY(printed);
  std::optional<Bundle> bundle = Bundle::parse(*printed);
  if (!bundle) return fail("the file {} is of a later release", file);
  return std::move(*bundle);
}

std::map<std::string, Error> read_bundles(Catalog& catalog, const ReadAnnex& read) {
  std::map<std::string, Error> errors;
  for (const auto& [number, each] : catalog.bundles().all()) {
    if (Result<Bundle> bundle = read_bundle(each.label.file, read)) {
      catalog.give_bundle(number, std::move(*bundle));
    } else {
      errors.emplace(each.label.file, bundle.error());
    }
  }
  return errors;
}

std::map<std::string, Error> read_register_parts(Catalog& catalog, const ReadAnnex& read) {
  std::map<std::string, Error> errors;
  for (const RegisterParts::Label& part : catalog.register_parts().labels()) {
    const Result<> given = read(part.file).and_then([&](const Bytes& printed) -> Result<> {
      if (catalog.give_register_part(part.file, printed)) return {};
      return fail("the file {} is of a later release", part.file);
    });
    if (!given) errors.emplace(part.file, given.error());
  }
  return errors;
}

Result<CatalogFile> CatalogFile::parse(const Secret& key, ByteView sealed) {
  std::vector<Bytes> records;
  TERCET_TRY(
      read_sealed_bytes(sealed, key, kName, [&](ByteView each) { records.emplace_back(each); }));
  return parse_catalog_records(std::move(records));
}

Bytes CatalogFile::seal(const Secret& key) const {
  const std::vector<Bytes> records = catalog_records(last_block, catalog.print());
  return seal_bytes(key, kName, {records.begin(), records.end()});
}

Result<CatalogFile> CatalogFile::read(Disk& disk, const Secret& key) {
  std::vector<Bytes> records;
  TERCET_TRY(
      read_sealed_file(disk, key, kName, [&](ByteView each) { records.emplace_back(each); }));
  return parse_catalog_records(std::move(records));
}

Result<> CatalogFile::write(Disk& disk, const Secret& key, uint64_t last_block,
                            const Catalog::Printed& printed) {
  auto writer = SealedFileWriter::create(disk, key, kName);
  TERCET_TRY(writer);
  for (const Bytes& record : catalog_records(last_block, printed)) TERCET_TRY(writer->add(record));
  TERCET_TRY(disk.sync_names());
  TERCET_TRY(writer->finish());
  return disk.sync_names();
}

}  // namespace tercet::archive
