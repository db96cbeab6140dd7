#include "cluster/membership/module_server.h"

#include "cluster/membership/module_download.h"
#include "common/base/codec.h"

namespace tercet::cluster {

void ModuleServer::serve(std::unique_ptr<Link> link) {
  const auto client = clients_.emplace(clients_.end());
  const auto close = [this, client] { clients_.erase(client); };
  client->link = std::move(link);
  client->idle = loop_.make_timer(close);
  client->idle->set(loop_.now() + ModuleDownload::kSilenceLimit);
  client->link->start({[this, client](const SharedBytes& message) {
                         if (!on_request(*client, message)) clients_.erase(client);
                       },
                       close});
}

bool ModuleServer::on_request(Client& client, const SharedBytes& message) {
  constexpr size_t kWindow = ModuleDownload::kChunksInFlight;
  const auto wanted = decode<ModuleRequest>(message);
  if (!wanted || client.unanswered == kWindow || client.link->backlog() > 2 * kWindow * kChunkSize)
    return false;
  const auto is_entitled = [&](const NodeIdentity& peer) {
    return peer.role == Role::kController || peer.role == Role::kArchiver ||
           (peer.role == Role::kHost && may_have_(HostId{peer.id}, *wanted));
  };
  if (!client.link->peer_may_be(is_entitled)) return false;
  client.idle->set(loop_.now() + ModuleDownload::kSilenceLimit);
  ++client.unanswered;
  read_(wanted->module, uint64_t{wanted->chunk} * kChunkSize, kChunkSize,
        client.lifetime.guard([&client](Bytes chunk) {
          --client.unanswered;
          client.link->send(std::move(chunk));
        }));
  return true;
}

}  // namespace tercet::cluster
