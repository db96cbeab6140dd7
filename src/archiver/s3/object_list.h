// Which objects an archiver's folder in S3 has.
//
// A day's stopped guests are some 200,000 objects, and to list those takes 200 requests. So the
// list is kept in memory, follows the archiver's own requests, and is read again a few pages at a
// time. An object that somebody else deletes is missed until that pass has ended.

#pragma once

#include <mutex>
#include <optional>

#include "archiver/s3/s3_folder.h"

namespace tercet::archive {

class ObjectList {
 public:
  // Goes on with the pass for at least `count` names, and returns whether that has ended it. The
  // objects that begin with one of `always` are then as S3 has just listed them, too.
  Result<bool> read_on(S3Folder& s3, size_t count, const std::vector<std::string>& always);

  // Any thread may call these two. Note a removal before it is asked for.
  void add(const std::string& name);
  void remove(const std::string& name);

  // Until a pass has ended, S3 may have any other objects too.
  bool is_complete() const { return is_complete_; }
  const std::set<std::string>& names() const { return names_; }
  std::set<std::string> names_with(const std::string& prefix) const;

 private:
  std::mutex mutex_;
  std::set<std::string> names_;
  bool is_complete_ = false;
  std::optional<S3Folder::Listing> pass_;
};

}  // namespace tercet::archive
