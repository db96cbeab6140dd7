#include "archiver/s3/s3_copy.h"

#include <fstream>
#include <mutex>

#include "archiver/s3/file_objects.h"
#include "common/base/clock.h"
#include "common/base/files.h"
#include "common/base/hash.h"

namespace tercet::archive {
namespace {

constexpr Duration kCatalogLookPeriod = 1s;
constexpr Duration kS3RetryPeriod = 5s;
constexpr size_t kListedBeyondLooseFiles = 2000;  // In a round.

Result<Bytes> read_piece(const std::filesystem::path& folder, const FilePiece& piece) {
  std::ifstream file(folder / piece.file, std::ios::binary | std::ios::ate);
  const auto begin = static_cast<std::streamoff>(piece.number * kS3ObjectSize);
  Bytes content(std::clamp<std::streamoff>(file.tellg() - begin, 0, kS3ObjectSize), 0);
  if (!file.seekg(begin).read(content.data(), std::ssize(content)))
    return fail("cannot read {}", piece.file);
  return content;
}

// Returns the files that S3 lacks, and that cannot be read here. S3's catalog names the `copied`.
Result<std::set<std::string>> upload_files(const S3Copy::Options& options, const FileSizes& files,
                                           const FileSizes& copied, ObjectList& objects,
                                           const std::stop_token& stop) {
  std::set<std::string> lost;
  std::vector<FilePiece> missing;
  for (const auto& [file, weight] : files) {
    const bool is_seen_whole =
        weight < kS3ObjectSize / 4 && objects.names().contains(FilePiece{file}.object());
    if (copied.contains(file) && (is_seen_whole || !objects.is_complete())) continue;
    std::error_code error;
    const size_t size = std::filesystem::file_size(options.folder / file, error);
    if ((error || size == 0) && !copied.contains(file)) lost.insert(file);
    for (FilePiece piece{file}; !error && piece.number * kS3ObjectSize < size; ++piece.number) {
      if (!objects.names().contains(piece.object())) missing.push_back(piece);
    }
  }
  std::mutex mutex;
  const auto upload = [&](S3Folder& to, const FilePiece& piece) -> Result<> {
    if (const Result<Bytes> content = read_piece(options.folder, piece))
      return to.put(piece.object(), *content).map([&] { objects.add(piece.object()); });
    const std::lock_guard lock(mutex);
    lost.insert(piece.file);
    return {};
  };
  TERCET_TRY(for_each_in_parallel(options.location, stop, missing, upload));
  return lost;
}

ReadAnnex annexes_in_folder(const S3Copy::Options& options) {
  return [&options](const std::string& file) {
    return read_file(options.folder / file).and_then([&](const Bytes& sealed) {
      return open_annex(options.key, file, sealed);
    });
  };
}

// A failure of S3 itself is also left in `has_answered`, and then no more is asked.
ReadAnnex annexes_in_s3(S3Folder& s3, const Secret& key, Result<>& has_answered) {
  return [&](const std::string& file) {
    Bytes sealed;
    has_answered = has_answered.and_then([&] {
      return get_pieces(s3, file, kS3PatienceToGet, [&](ByteView piece) {
        sealed += piece;
        return Result<>();
      });
    });
    return open_annex(key, file, sealed);
  };
}

// Gives `catalog` those of its bundles that are not among `except`. Returns the files of those that
// cannot be read.
std::set<std::string> read_other_bundles(Catalog& catalog, const FileSizes& except,
                                         const ReadAnnex& read) {
  std::set<std::string> unread;
  read_bundles(catalog, [&](const std::string& file) -> Result<Bytes> {
    if (except.contains(file)) return fail("not needed");
    return read(file).map_error([&](Error error) {
      unread.insert(file);
      return error;
    });
  });
  return unread;
}

// Adds the files of the bundles that `catalog` has not been given. False if one cannot be read.
bool list_files_of_unread_bundles(const Catalog& catalog, const ReadAnnex& read,
                                  const ReadAnnex& read_elsewhere, FileSizes& files) {
  bool has_all = true;
  for (const auto& [number, each] : catalog.bundles().all()) {
    if (each.is_given) continue;
    Result<Bundle> bundle = read_bundle(each.label.file, read);
    if (!bundle) bundle = read_bundle(each.label.file, read_elsewhere);
    if (bundle) files.merge(bundle->files());
    has_all &= bundle.has_value();
  }
  return has_all;
}

// A later catalog may have had a file deleted. The next try then goes by that one.
Result<> check_still_named(const S3Copy::Options& options, const FileSizes& copied,
                           const std::set<std::string>& files) {
  auto latest = read_file(options.folder / CatalogFile::kName).and_then([&](const Bytes& sealed) {
    return CatalogFile::parse(options.key, sealed);
  });
  TERCET_TRY(latest);
  read_other_bundles(latest->catalog, copied, annexes_in_folder(options));
  const FileSizes named = latest->catalog.files();
  for (const std::string& file : files) {
    if (!named.contains(file) && !copied.contains(file))
      return fail("{} has just been deleted", file);
  }
  return {};
}

// Adds the guests that need a file of those to `outcome`. Those of a bundle cannot be known, so all
// that S3 has and `own` does not are taken for them.
void note_lost_files(const std::set<std::string>& lost, Catalog& own, const Catalog& former,
                     PageUpload::Outcome& outcome) {
  for (const GuestId id : own.all_successions()) {
    const Succession* succession = own.find(id);
    for (const std::string& file : own.files_of(*succession)) {
      if (!lost.contains(file)) continue;
      outcome.incomplete.push_back(id);
      outcome.why_incomplete = fmt::format("cannot read {}, so S3 keeps what it had of {}", file,
                                           succession->runs.back().spec.name);
    }
  }
  for (const std::string& file : lost) {
    if (!is_annex(file)) continue;
    outcome.why_incomplete = fmt::format("cannot read {}, so S3 lacks what that has", file);
    if (!own.drop_bundle(file)) continue;
    for (const GuestId id : former.all_successions()) {
      if (!own.find(id)) outcome.incomplete.push_back(id);
    }
  }
}

}  // namespace

S3Copy::S3Copy(Options options)
    : options_(std::move(options)),
      current_at_(real_now()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

Duration S3Copy::lag() const { return real_now() - current_at_.load(); }

void S3Copy::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const RealTime began = real_now();
    const Result<> copied = copy_if_changed(stop);
    if (copied) current_at_ = began;
    if (!copied && !stop.stop_requested()) options_.on_error(copied.error());
    sleep_unless_stopped(copied ? kCatalogLookPeriod : kS3RetryPeriod, stop);
  }
}

Result<Catalog> S3Copy::fetch_catalog_if_ours(S3Folder& s3, ByteView in_folder) {
  const std::filesystem::path record = options_.folder / kOwnCatalogs;
  if (!objects_.names().contains(CatalogFile::kName)) return Catalog{};
  const Result<Bytes> sealed = s3.get(CatalogFile::kName);
  TERCET_TRY(sealed);
  Result<CatalogFile> theirs = CatalogFile::parse(options_.key, *sealed);
  TERCET_TRY(theirs);

  const std::string recorded = read_file(record).value_or("");
  const std::string own = own_catalog_line(*sealed);
  const std::string refused = fmt::format("refused {}\n", to_hex(sha256(*sealed)));
  const bool was_refused = recorded.find(refused) != std::string::npos;
  // An archiver of format 4 kept no record. The count of blocks tells, until this folder overtakes
  // it.
  const bool seems_own =
      theirs->is_of_format_4 && theirs->last_block <= options_.last_block && !was_refused;
  if (*sealed != in_folder && recorded.find(own) == std::string::npos && !seems_own) {
    if (!was_refused) TERCET_TRY(write_private_file(record, recorded + refused));
    return fail(
        "S3 has a later archive than this folder. Start on an empty --data-dir to go on from "
        "that, or give another --s3-url");
  }
  line_of_former_ = own;
  return std::move(theirs->catalog);
}

Result<> S3Copy::copy_if_changed(const std::stop_token& stop) {
  const Result<Bytes> sealed = read_file(options_.folder / CatalogFile::kName);
  TERCET_TRY(sealed);
  if (*sealed == copied_catalog_) return {};
  Result<CatalogFile> own = CatalogFile::parse(options_.key, *sealed);
  TERCET_TRY(own);
  const Result<PageUpload::Versions> versions = pages_.pin_versions(own->catalog);
  TERCET_TRY(versions);

  S3Folder s3(options_.location, stop);
  const std::string page_prefix(PageObjects::kPrefix);
  const Result<bool> has_listed_all =
      objects_.read_on(s3, own->catalog.loose_files().size() + kListedBeyondLooseFiles,
                       {CatalogFile::kName, page_prefix});
  TERCET_TRY(has_listed_all);
  checks_all_ |= *has_listed_all;
  Result<Catalog> former = fetch_catalog_if_ours(s3, *sealed);
  TERCET_TRY(former);

  const ReadAnnex in_folder = annexes_in_folder(options_);
  Result<> s3_has_answered;
  const ReadAnnex in_s3 = annexes_in_s3(s3, options_.key, s3_has_answered);
  std::set<std::string> lost = read_other_bundles(own->catalog, former->loose_files(), in_folder);
  read_other_bundles(*former, own->catalog.loose_files(), in_s3);
  TERCET_TRY(s3_has_answered);
  FileSizes named = own->catalog.files(), copied = former->files(), in_both;
  const bool knows_all =
      checks_all_ && list_files_of_unread_bundles(own->catalog, in_folder, in_s3, in_both);
  named.insert(in_both.begin(), in_both.end());
  copied.merge(in_both);

  auto unreadable = upload_files(options_, named, copied, objects_, stop);
  TERCET_TRY(unreadable);
  lost.merge(*unreadable);
  if (!lost.empty()) TERCET_TRY(check_still_named(options_, copied, lost));
  // The pages are pinned and the files are not, so the pages can wait.
  Result<PageUpload::Outcome> outcome =
      pages_.upload(own->catalog, *versions, *former, objects_.names_with(page_prefix), stop);
  TERCET_TRY(outcome);
  if (!lost.empty()) note_lost_files(lost, own->catalog, *former, *outcome);
  const bool is_whole = outcome->why_incomplete.empty();
  for (const GuestId id : outcome->incomplete) {
    if (const Succession* before = former->find(id); before && !before->runs.empty())
      own->catalog.replace_runs(id, before->runs, *former);
  }
  TERCET_TRY(put_catalog(s3, is_whole ? *sealed : own->seal(options_.key)));

  if (!is_whole) named.merge(own->catalog.files());
  std::vector<std::string>& unneeded = outcome->unneeded;
  if (knows_all) {
    for (const std::string& object : objects_.names()) {
      if (is_closed_file(object) && !named.contains(object.substr(0, object.find('.'))))
        unneeded.push_back(object);
    }
  } else {
    for (const auto& [file, weight] : copied) {
      if (!named.contains(file))
        std::ranges::copy(objects_.names_with(file + '.'), std::back_inserter(unneeded));
    }
  }
  TERCET_TRY(remove_objects(unneeded, stop));
  checks_all_ = false;
  if (!is_whole) return fail("{}", outcome->why_incomplete);
  copied_catalog_ = *sealed;
  return {};
}

Result<> S3Copy::put_catalog(S3Folder& s3, ByteView sealed) {
  constexpr size_t kMostRecorded = 64 << 10;
  const std::filesystem::path record = options_.folder / kOwnCatalogs;
  const std::string lines =
      own_catalog_line(sealed) + line_of_former_ + read_file(record).value_or("");
  TERCET_TRY(write_private_file(record, lines.substr(0, kMostRecorded)));
  TERCET_TRY(s3.put(CatalogFile::kName, sealed));
  objects_.add(CatalogFile::kName);
  return {};
}

Result<> S3Copy::remove_objects(const std::vector<std::string>& names,
                                const std::stop_token& stop) {
  for (const std::string& name : names) objects_.remove(name);
  return for_each_in_parallel(options_.location, stop, names, std::mem_fn(&S3Folder::remove));
}

}  // namespace tercet::archive
