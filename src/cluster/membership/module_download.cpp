#include "cluster/membership/module_download.h"

#include "cluster/records/packed_module.h"
#include "common/base/codec.h"
#include "common/base/large_buffer.h"
#include "common/base/probe.h"
#include "common/runtime/offload.h"
#include "common/spec/spec.h"
#include "protocol/archive/messages.h"
#include "protocol/core/frame.h"

namespace tercet::cluster {

ModuleDownload::ModuleDownload(const Context& context, ModuleSource source, std::string hash,
                               std::vector<Bytes> tickets, Handler handler)
    : context_(context),
      source_(std::move(source)),
      hash_(std::move(hash)),
      tickets_(std::move(tickets)),
      handler_(std::move(handler)),
      silence_(context.loop.make_timer([this] { end(std::nullopt); })) {
  connect();
  request_next();
}

void ModuleDownload::connect() {
  const bool is_host = source_.role == Role::kHost;
  const bool is_archiver = source_.role == Role::kArchiver;
  link_ = context_.network.connect(source_.address, is_host || is_archiver
                                                        ? the_node(source_.role, source_.id)
                                                        : any_node(Role::kController));
  link_->start(
      {[this](SharedBytes chunk) { on_chunk(std::move(chunk)); }, [this] { end(std::nullopt); }});
  if (is_archiver)
    return link_->send(encode(archive::ArchiverHello{source_.id, archive::ReadBlob{hash_}}));
  const protocol::SnapshotRequest for_modules{.at_least = protocol::kModuleChunks};
  link_->send(is_host ? protocol::encode_hello({HostId{source_.id}, for_modules})
                      : encode(ToController(ModuleHello{})));
}

void ModuleDownload::request_next() {
  const uint32_t number = requested_++;
  // An archiver reads a whole state before it sends any of it.
  silence_->set(context_.loop.now() + kSilenceLimit * (source_.role == Role::kArchiver ? 2 : 1));
  link_->send(encode(ModuleRequest{hash_, number, tickets_}));
}

// Most modules have one chunk. The rest of a large one is asked for several at a time, perhaps
// beyond its end.
void ModuleDownload::on_chunk(SharedBytes chunk) {
  // A broken host could send for ever. A larger state comes only from the leader.
  const bool is_endless = source_.role == Role::kHost && bytes_received() > kUsualExportedState;
  if (chunk.size() > kChunkSize || is_endless) return end(std::nullopt);
  chunks_.push_back(std::move(chunk));
  if (chunks_.back().size() < kChunkSize) return verify();
  handler_.on_chunk();
  while (requested_ < chunks_.size() + kChunksInFlight) request_next();
}

void ModuleDownload::stop_reading() {
  lifetime_.renew();
  link_.reset();
  silence_->cancel();
}

void ModuleDownload::verify() {
  stop_reading();
  const bool had_a_copy = !chunks_.front().empty();
  auto join = [hash = hash_, chunks = std::exchange(
                                 chunks_, std::vector<SharedBytes>(chunks_.size() - 1))]() mutable {
    Bytes whole;
    whole.reserve((chunks.size() - 1) * kChunkSize + chunks.back().size());
    for (SharedBytes& chunk : chunks) whole += std::exchange(chunk, {}).view();
    PackedModule file = hash_module(SharedBytes(share_large(std::move(whole))));
    return file.hash == hash ? std::optional(std::move(file.stored)) : std::nullopt;
  };
  offload(context_.loop, Lane::kBulk, std::move(join),
          lifetime_.guard([this, had_a_copy](std::optional<SharedBytes> wasm) {
            if (!wasm && had_a_copy) {
              context_.log(fmt::format("module {} from {} does not match its hash", hash_,
                                       source_.id.empty() ? name_of(source_.role) : source_.id));
            }
            if (wasm && source_.role == Role::kHost) TERCET_PROBE("modules: one came from a host");
            end(std::move(wasm));
          }));
}

void ModuleDownload::end(std::optional<SharedBytes> wasm) const {
  const auto on_end = handler_.on_end;
  on_end(std::move(wasm));
}

}  // namespace tercet::cluster
