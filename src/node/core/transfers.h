// Bytes that are too many for one request or one answer of an admin port, and so go in pieces.
//
// A piece is named ID.OFFSET, or ID.OFFSET.SIZE in an upload of over kUsualExportedState.
// Each transfer belongs to the tenant who began it, and is dropped if
// it is left alone. No tenant may hold more of the room than it leaves free.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/api/requests.h"
#include "common/runtime/loop.h"
#include "node/core/router.h"

namespace tercet::node {

class Transfers {
 public:
  using Owner = std::optional<std::string>;  // Empty for the operator.

  explicit Transfers(Loop& loop);

  // Empty if there is no room just now.
  std::optional<api::Parcel> offer(const Owner& owner, Bytes bytes);
  // The last piece ends the transfer.
  void send_piece(const Exchange& exchange);

  void receive_piece(const Exchange& exchange, size_t largest_upload);
  // What has been received, or null. It takes no more pieces, and lasts until it is dropped.
  std::shared_ptr<const Bytes> seal(const Owner& owner, const std::string& id);
  void drop(const Owner& owner, const std::string& id);

 private:
  struct Transfer {
    std::shared_ptr<Bytes> bytes;
    std::optional<size_t> whole;  // That it may grow to, while it takes pieces.
    RealTime began;
    RealTime used;
  };

  // For a transfer of `size` to grow.
  bool has_room(const Owner& owner, size_t size, size_t more) const;
  Transfer& add(const Owner& owner, const std::string& id, Bytes bytes);
  void sweep();

  Loop& loop_;
  std::map<std::pair<Owner, std::string>, Transfer> transfers_;
  const std::unique_ptr<Timer> sweep_timer_;
};

}  // namespace tercet::node
