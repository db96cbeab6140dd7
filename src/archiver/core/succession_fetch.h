// Copies what another archiver has of one succession onto this one's disk: first the modules that
// are missing or damaged here, then the closed files, then the cold pages. Each is reread when it
// has come. Files keep their names, to which their encryption is bound.

#pragma once

#include "archiver/core/cold_archive.h"
#include "archiver/core/file_scrubber.h"

namespace tercet::archive {

// The answer to ReadRuns.
struct StoredRuns {
  std::vector<LogRun> runs;
  SuccessionNotes notes;
  std::vector<StoredBlob> modules;
  TERCET_FIELDS(runs, notes, modules)
};

// Destroying it deletes the files that the catalog has not come to name.
class SuccessionFetch {
 public:
  struct Dependencies {
    Loop& loop;
    Network& network;
    ArchiveStore& store;
    ColdArchive& cold;
    FileScrubber& scrubber;
  };
  // Called later, once, and may destroy the fetch. The modules have been recorded, even after a
  // failure. The runs must be recorded at once, or not at all.
  using Done = std::function<void(Result<StoredRuns>)>;

  SuccessionFetch(const Dependencies& parts, ArchiverAddress peer, const ReadRuns& asked,
                  Done done);
  ~SuccessionFetch();

 private:
  using Then = std::function<void(const Result<>&)>;

  void ask(ArchiverHello hello, std::function<void(const SharedBytes&)> on_answer);
  void fetch_module(size_t next);
  void begin_runs();
  void fetch_run_file(size_t next);
  void fetch_file(const std::string& name, uint64_t offset, const Then& then);
  void fetch_pages();
  void finish(const Result<>& outcome);

  const Dependencies parts_;
  const ArchiverAddress peer_;
  const GuestId succession_;
  Done done_;
  std::unique_ptr<Link> link_;
  std::function<void(const SharedBytes&)> on_answer_;
  const std::unique_ptr<Timer> patience_;

  StoredRuns stored_;
  std::vector<std::string> run_files_;
  std::vector<std::string> shared_files_;  // Those of them that this archiver had too.
  std::vector<std::string> written_;
  std::vector<ReplayBase*> paged_bases_;
  std::vector<cold::SharedVersion> versions_;  // Of the first of those.
  std::shared_ptr<const void> pin_;            // Keeps the file of pages, which nothing names yet.
  std::unique_ptr<host::TreeFetch> pages_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
