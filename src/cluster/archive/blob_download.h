// Fetches a module or an exported state from an archiver, and tries until it is destroyed.

#pragma once

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "protocol/archive/messages.h"

namespace tercet::archive {

class BlobDownload {
 public:
  // `done` is given only bytes that have this SHA-256, and may destroy the download.
  BlobDownload(Loop& loop, Network& network, ArchiverAddress archiver, std::string hash,
               std::function<void(SharedBytes)> done,
               std::function<void(size_t bytes)> on_received = nullptr);

 private:
  void connect();
  void on_piece(const SharedBytes& piece);
  void retry_soon();

  Loop& loop_;
  Network& network_;
  const ArchiverAddress archiver_;
  const std::string hash_;
  const std::function<void(SharedBytes)> done_;
  const std::function<void(size_t)> on_received_;
  std::unique_ptr<Link> link_;
  std::vector<SharedBytes> pieces_;
  const std::unique_ptr<Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
