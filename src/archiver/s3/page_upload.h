// Sends to S3 the cold pages of the snapshots that a catalog names, as page_objects.h lays them
// out.
//
// What changed is found by comparing a snapshot's tree with the one that was sent before it, which
// stays pinned for that. If a restart has lost that one, each region that changed is sent whole.

#pragma once

#include "archiver/s3/page_objects.h"
#include "guest/cold/page_file.h"

namespace tercet::archive {

// Calls block, and one thread at a time may use it.
class PageUpload {
 public:
  // Null if the archive has dropped that root.
  using FindVersion = std::function<cold::SharedVersion(GuestId succession, const cold::PageRef&)>;
  using Versions = std::map<GuestId, std::map<cold::PageRef, cold::SharedVersion>>;

  struct Outcome {
    // The successions whose newest pages cannot be read. S3 keeps all that it had of them.
    std::vector<GuestId> incomplete;
    std::string why_incomplete;
    std::vector<std::string> unneeded;  // Objects to delete, once S3 has the new catalog.
  };

  PageUpload(S3Location location, const Secret& key, FindVersion find_version)
      : location_(std::move(location)), key_(key), find_version_(std::move(find_version)) {}

  // Fails if a later catalog has dropped one. The next try then goes by that.
  Result<Versions> pin_versions(const Catalog& catalog) const;
  // S3 has the catalog `former`, and the `objects`. A failure is one of S3.
  Result<Outcome> upload(const Catalog& catalog, const Versions& versions, const Catalog& former,
                         const std::set<std::string>& objects, const std::stop_token& stop);

 private:
  class Round;

  struct Sent {
    std::map<PageObjectId, PageManifest> manifests;  // A cache of those in S3.
    std::optional<PageObjectId> last;
    cold::SharedVersion last_version;  // May be null.
  };

  const S3Location location_;
  const Secret key_;
  const FindVersion find_version_;
  std::map<GuestId, Sent> sent_;  // By succession.
};

}  // namespace tercet::archive
