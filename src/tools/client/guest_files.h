// A running guest's files, as a command sees them. Calls block, and outlast a failover.
#pragma once

#include <vector>

#include "common/exchange/file_purpose.h"
#include "platform/http/client.h"
#include "platform/loop/event_loop.h"
#include "tools/client/cluster.h"

namespace tercet::client {

// Paths are below /data.
class GuestFiles {
 public:
  // `tls` is for the gateways' port for clients.
  GuestFiles(const Cluster& cluster, std::string guest, std::shared_ptr<net::Tls> tls)
      : cluster_(cluster), guest_(std::move(guest)), client_(loop_, {.tls = std::move(tls)}) {}

  Result<std::vector<ListedFile>> list(ByteView path);
  // As it was at one instant.
  Result<Bytes> read(ByteView path);
  // The guest sees all of it or none.
  Result<> write(ByteView path, ByteView contents);
  Result<> remove(ByteView path);

 private:
  Result<FileAnswer> order(const FileOrder& order);
  Result<ApiResponse> post(ByteView body, ByteView key);
  Result<> upload(FileOrder piece, ByteView contents);
  // Empty if the file changed meanwhile.
  Result<std::optional<Bytes>> read_in_pieces(ByteView path);

  const Cluster& cluster_;
  const std::string guest_;
  std::optional<api::FileTicket> ticket_;
  FilePurpose purpose_;  // Of that ticket.
  bool has_had_ticket_ = false;
  net::EventLoop loop_;
  http::Client client_;
};

}  // namespace tercet::client
