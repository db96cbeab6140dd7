// Transactions in etcd's own protocol, gRPC, for those that are too large for its JSON gateway.
//
// The gateway reads a request once for each level of its JSON, on one core, before etcd begins to
// commit it. That takes 60 ms for 500 writes, where the same transaction as gRPC takes 8. A lost
// zone's repairs are 27,000 writes, which are committed one transaction after another.
#pragma once

#include "common/runtime/store.h"

namespace tercet::etcd::grpc {

inline constexpr ByteView kTransactionPath = "/etcdserverpb.KV/Txn";

// Both are whole bodies of HTTP/2 messages. A call that fails has an empty one.
Bytes transaction_request(const Store::Transaction& transaction);
Result<Store::Outcome> parse_transaction(ByteView body);

}  // namespace tercet::etcd::grpc
