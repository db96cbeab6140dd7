#include "platform/etcd/grpc_messages.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "platform/etcd/messages.h"

namespace tercet::etcd::grpc {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;

// The numbers of fields, and of one constant, in etcd's rpc.proto.
constexpr uint32_t kTxnCompare = 1, kTxnSuccess = 2;
constexpr uint32_t kCompareTarget = 2, kCompareKey = 3, kCompareModRevision = 6, kTargetMod = 2;
constexpr uint32_t kOpPut = 2, kOpDelete = 3, kOpTxn = 4;
constexpr uint32_t kKey = 1, kValue = 2;
constexpr uint32_t kResponseHeader = 1, kResponseSucceeded = 2, kHeaderRevision = 3;

// A byte that is zero unless the message is compressed, and then its length, highest byte first.
Bytes prefix_for(size_t length) {
  Bytes prefix(1, '\0');
  for (const int shift : {24, 16, 8, 0}) prefix += static_cast<char>(length >> shift);
  return prefix;
}

void add_condition(pbf_writer& transaction, const Store::Condition& condition) {
  pbf_writer compare(transaction, kTxnCompare);
  compare.add_enum(kCompareTarget, kTargetMod);
  compare.add_bytes(kCompareKey, condition.key);
  compare.add_int64(kCompareModRevision, condition.modified);
}

void add_group(pbf_writer& transaction, std::span<const Store::Write> writes) {
  pbf_writer outer_operation(transaction, kTxnSuccess);
  pbf_writer group(outer_operation, kOpTxn);
  for (const auto& [key, value] : writes) {
    pbf_writer operation(group, kTxnSuccess);
    pbf_writer request(operation, value ? kOpPut : kOpDelete);
    request.add_bytes(kKey, key);
    if (value) request.add_bytes(kValue, *value);
  }
}

Store::Outcome read_outcome(pbf_reader response) {
  Store::Outcome outcome;
  while (response.next()) {
    using enum protozero::pbf_wire_type;
    switch (response.tag_and_type()) {
      case protozero::tag_and_type(kResponseHeader, length_delimited):
        if (pbf_reader header = response.get_message(); header.next(kHeaderRevision, varint))
          outcome.revision = header.get_int64();
        break;
      case protozero::tag_and_type(kResponseSucceeded, varint):
        outcome.committed = response.get_bool();
        break;
      default:
        response.skip();
    }
  }
  return outcome;
}

}  // namespace

Bytes transaction_request(const Store::Transaction& transaction) {
  Bytes message;
  pbf_writer writer(message);
  for (const Store::Condition& condition : transaction.conditions) add_condition(writer, condition);
  for (const auto group : groups_of(transaction.writes)) add_group(writer, group);
  return prefix_for(message.size()) + message;
}

Result<Store::Outcome> parse_transaction(ByteView body) {
  const ByteView message = body.substr(std::min(body.size(), prefix_for(0).size()));
  if (!body.starts_with(prefix_for(message.size()))) return fail("etcd gave no answer over gRPC");
  try {
    const Store::Outcome outcome = read_outcome(pbf_reader(message.data(), message.size()));
    if (outcome.revision <= 0) return fail("etcd's answer lacks a revision");
    return outcome;
  } catch (const protozero::exception& error) {
    return fail("etcd's answer cannot be read: {}", error.what());
  }
}

}  // namespace tercet::etcd::grpc
