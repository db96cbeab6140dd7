// One attempt to read one module from one source, which is not trusted.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/membership/context.h"
#include "common/runtime/lifetime.h"

namespace tercet::cluster {

// Small enough that sending a chunk does not hold up a failover. The last chunk is always short, if
// need be empty: that is how a reader knows it.
constexpr size_t kChunkSize = 256 << 10;

class ModuleDownload {
 public:
  static constexpr size_t kChunksInFlight = 4;
  static constexpr Duration kSilenceLimit = 5s;

  struct Handler {
    Task on_chunk;
    // Empty unless the bytes have the right hash. Called once, later, and may destroy the download.
    std::function<void(std::optional<SharedBytes>)> on_end;
  };

  ModuleDownload(const Context& context, ModuleSource source, std::string hash,
                 std::vector<Bytes> tickets, Handler handler);

  size_t bytes_received() const { return chunks_.size() * kChunkSize; }

 private:
  void connect();
  void request_next();
  void on_chunk(SharedBytes chunk);
  void stop_reading();
  void verify();
  void end(std::optional<SharedBytes> wasm) const;

  const Context& context_;
  const ModuleSource source_;
  const std::string hash_;
  const std::vector<Bytes> tickets_;
  const Handler handler_;
  const std::unique_ptr<Timer> silence_;
  std::unique_ptr<Link> link_;
  uint32_t requested_ = 0;
  std::vector<SharedBytes> chunks_;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
