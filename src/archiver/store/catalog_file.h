// The file that names an archive's closed files. With those, it is a whole archive.
//
// Its first record has the SuccessionNotes. An archiver of format 4 reads and writes only the last.
// From format 6 on, one between those has the peers and the standings.

#pragma once

#include "archiver/store/catalog.h"
#include "archiver/store/sealed_file.h"

namespace tercet::archive {

// Of every file, from the text of `archive.key`.
Secret key_of_files(ByteView archive_key);
bool is_closed_file(const std::string& name);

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
