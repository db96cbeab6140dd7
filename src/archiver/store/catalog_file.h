// The file that names an archive's closed files. With those, it is a whole archive.
//
// Its first record has the SuccessionNotes. An archiver of format 4 reads and writes only the last.
// From format 6 on, one between those has the peers, the standings and the labels of the annexes.

#pragma once

#include "archiver/store/catalog.h"
#include "archiver/store/sealed_file.h"

namespace tercet::archive {

// Of every file, from the text of `archive.key`.
Secret key_of_files(ByteView archive_key);
bool is_closed_file(const std::string& name);

// Bundles and the register's parts are the catalog's *annexes*: closed files of one record each.
bool is_annex(const std::string& name);
// These two block.
Result<> write_annex(Disk& disk, const Secret& key, const std::string& file, ByteView printed);
Result<Bytes> read_annex(Disk& disk, const Secret& key, const std::string& file);
Result<Bytes> open_annex(const Secret& key, const std::string& file, ByteView sealed);

using ReadAnnex = std::function<Result<Bytes>(const std::string& file)>;
Result<Bundle> read_bundle(const std::string& file, const ReadAnnex& read);
// These give the catalog each that can be read, and return why the others cannot, by their files.
std::map<std::string, Error> read_bundles(Catalog& catalog, const ReadAnnex& read);
std::map<std::string, Error> read_register_parts(Catalog& catalog, const ReadAnnex& read);

struct CatalogFile {
  static inline const std::string kName = "catalog";

  static Result<CatalogFile> parse(const Secret& key, ByteView sealed);
  Bytes seal(const Secret& key) const;
  // These two block. The files that it names must have been finished.
  static Result<CatalogFile> read(Disk& disk, const Secret& key);
  static Result<> write(Disk& disk, const Secret& key, uint64_t last_block,
                        const Catalog::Printed& printed);

  uint64_t last_block = 0;  // Of the journal, that it covers.
  Catalog catalog;
  bool is_of_format_4 = false;
};

}  // namespace tercet::archive
