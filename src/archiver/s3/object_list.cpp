#include "archiver/s3/object_list.h"

namespace tercet::archive {

Result<bool> ObjectList::read_on(S3Folder& s3, size_t count,
                                 const std::vector<std::string>& always) {
  // After a failure the pass begins anew, since S3 may no longer know its token.
  const bool is_new = !pass_;
  S3Folder::Listing pass = std::exchange(pass_, std::nullopt).value_or(S3Folder::Listing{});
  for (const size_t before = pass.names.size();
       pass.has_more && pass.names.size() - before < count;)
    TERCET_TRY(s3.list_next_page(pass));
  const bool has_ended = !pass.has_more;
  if (has_ended) {
    names_ = std::move(pass.names);
    is_complete_ = true;
  } else {
    pass_ = std::move(pass);
  }
  if (is_new && has_ended) return true;

  for (const std::string& prefix : always) {
    const Result<std::set<std::string>> listed = s3.list(prefix);
    TERCET_TRY(listed);
    for (const std::string& name : names_with(prefix)) remove(name);
    for (const std::string& name : *listed) add(name);
  }
  return has_ended;
}

void ObjectList::add(const std::string& name) {
  const std::lock_guard lock(mutex_);
  names_.insert(name);
  if (pass_) pass_->names.insert(name);
}

void ObjectList::remove(const std::string& name) {
  const std::lock_guard lock(mutex_);
  names_.erase(name);
  if (pass_) pass_->names.erase(name);
}

std::set<std::string> ObjectList::names_with(const std::string& prefix) const {
  std::set<std::string> found;
  for (auto at = names_.lower_bound(prefix); at != names_.end() && at->starts_with(prefix); ++at)
    found.insert(found.end(), *at);
  return found;
}

}  // namespace tercet::archive
