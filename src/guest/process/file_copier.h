// Carries out FileOrders on a guest's files.
//
// The uploads are part of a process's state, as its descriptors are. So a restart, an upgrade or a
// restore ends them, and the next mounting frees their room.
#pragma once

#include <vector>

#include "common/exchange/file_order.h"
#include "guest/files/file_system.h"

namespace tercet::guest {

class FileCopier {
 public:
  static constexpr size_t kMaxUploads = 8;
  // An upload that gets no piece for this long is given up.
  static constexpr Duration kPatience = 60s;

  files::Outcome<FileAnswer> carry_out(const FileOrder& order, files::FileSystem& files,
                                       VirtualTime now, files::Timestamp calendar);
  // False if there was none.
  bool drop_stale_upload(files::FileSystem& files, VirtualTime now);

  bool empty() const { return uploads_.empty(); }
  // Adds the uploads' nodes, which a mounting must keep.
  std::vector<files::NodeId> with_nodes(std::vector<files::NodeId> held) const;

  TERCET_FIELDS(uploads_)

 private:
  struct Upload {
    uint64_t id = 0;
    files::NodeId node = 0;
    uint64_t written = 0;
    VirtualTime stale_at;

    TERCET_FIELDS(id, node, written, stale_at)
  };

  files::Outcome<> upload(const FileOrder& order, files::FileSystem& files, VirtualTime now,
                          files::Timestamp calendar);
  void drop(std::vector<Upload>::iterator upload, files::FileSystem& files);

  std::vector<Upload> uploads_;
};

// What the tenant is told of an order that failed.
Response refusal_of_file_order(files::Errno error);

}  // namespace tercet::guest
