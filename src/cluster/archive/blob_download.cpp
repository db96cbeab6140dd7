#include "cluster/archive/blob_download.h"

#include "common/base/codec.h"
#include "common/base/large_buffer.h"
#include "common/runtime/offload.h"

namespace tercet::archive {
namespace {

// An archiver reads a whole blob before it sends any of it.
constexpr Duration kBlobSilenceLimit = 10s;
constexpr Duration kBlobRetry = 100ms;

}  // namespace

BlobDownload::BlobDownload(Loop& loop, Network& network, ArchiverAddress archiver, std::string hash,
                           std::function<void(SharedBytes)> done,
                           std::function<void(size_t)> on_received)
    : loop_(loop),
      network_(network),
      archiver_(std::move(archiver)),
      hash_(std::move(hash)),
      done_(std::move(done)),
      on_received_(std::move(on_received)),
      retry_(loop.make_timer([this] { connect(); })) {
  connect();
}

void BlobDownload::connect() {
  pieces_.clear();
  link_ = network_.connect(archiver_.address, the_node(Role::kArchiver, archiver_.id));
  link_->start({[this](const SharedBytes& piece) { on_piece(piece); }, [this] { retry_soon(); }});
  link_->send(encode(ArchiverHello{archiver_.id, ReadBlob{hash_}}));
  retry_->set(loop_.now() + kBlobSilenceLimit);
}

void BlobDownload::retry_soon() {
  link_.reset();
  retry_->set(loop_.now() + kBlobRetry);
}

void BlobDownload::on_piece(const SharedBytes& piece) {
  if (!piece.empty()) {
    if (on_received_) on_received_(piece.size());
    pieces_.push_back(piece);
    link_->send({});
    return retry_->set(loop_.now() + kBlobSilenceLimit);
  }
  link_.reset();
  retry_->cancel();
  auto join = [hash = hash_, pieces = std::exchange(pieces_, {})]() mutable {
    Bytes whole;
    if (!pieces.empty()) whole.reserve(pieces.size() * pieces.front().size());
    for (SharedBytes& each : pieces) whole += std::exchange(each, {}).view();
    return to_hex(sha256(whole)) == hash ? SharedBytes(share_large(std::move(whole)))
                                         : SharedBytes();
  };
  offload(loop_, Lane::kBulk, std::move(join), lifetime_.guard([this](SharedBytes whole) {
    whole.empty() ? retry_soon() : std::function(done_)(std::move(whole));
  }));
}

}  // namespace tercet::archive
