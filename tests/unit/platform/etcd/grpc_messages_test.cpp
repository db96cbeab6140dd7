#include "platform/etcd/grpc_messages.h"

#include "etcd_cluster.h"
#include "platform/etcd/etcd_store.h"
#include "platform/http/server.h"

namespace tercet::etcd {
namespace {

// A header with revision 300 and a term, success, and one empty response of an operation.
const Bytes kGrpcAnswer("\0\0\0\0\x0b\x0a\x05\x18\xac\x02\x20\x07\x10\x01\x1a\x00", 16);

TEST(GrpcMessages, OnlyAWholeAnswerIsAnOutcome) {
  const Store::Outcome outcome = grpc::parse_transaction(kGrpcAnswer).value();
  EXPECT_TRUE(outcome.committed);
  EXPECT_EQ(outcome.revision, 300);
  // Cut after its header, it would say that the conditions had failed.
  for (size_t size = 0; size < kGrpcAnswer.size(); ++size)
    EXPECT_FALSE(grpc::parse_transaction(ByteView(kGrpcAnswer).substr(0, size))) << size;
  EXPECT_FALSE(grpc::parse_transaction(Bytes("\0\0\0\0\x02\x0a\x7f", 7)));
  EXPECT_FALSE(grpc::parse_transaction(Bytes("\0\0\0\0\x02\x10\x01", 7)));
}

class GrpcCalls : public test::LoopTest {
 protected:
  // Returns whether it was committed.
  bool commit(int writes) {
    Store::Transaction transaction;
    for (int at = 0; at < writes; ++at) transaction.writes.push_back({std::to_string(at), "v"});
    std::optional<Result<Store::Outcome>> outcome;
    store_->commit(transaction, [&](auto result) { outcome = result; });
    EXPECT_TRUE(eventually([&] { return outcome.has_value(); }));
    return outcome.value() && outcome.value()->committed;
  }

  bool serves_grpc = true;
  std::vector<std::string> calls;

 private:
  void answer(const Request& request, http::Responder responder) {
    if (request.target != grpc::kTransactionPath) {
      calls.emplace_back("JSON");
      return responder.send({200, {}, R"({"header":{"revision":"2"},"succeeded":true})"});
    }
    calls.emplace_back("gRPC");
    responder.send(serves_grpc ? Response{200, {}, kGrpcAnswer} : Response{404});
  }

  const std::unique_ptr<http::Server> server_ =
      http::Server::listen(loop, test::kAnyPort, {}, std::bind_front(&GrpcCalls::answer, this))
          .value();
  const std::unique_ptr<Store> store_ =
      open_store(loop, {.endpoints = {"http://" + server_->address()}, .timeout = 60s}).value();
};

TEST_F(GrpcCalls, OnlyALargeTransactionGoesAsGrpc) {
  for (const int writes : {128, 129, 512, 1}) EXPECT_TRUE(commit(writes));
  EXPECT_THAT(calls, testing::ElementsAre("JSON", "gRPC", "gRPC", "JSON"));
}

TEST_F(GrpcCalls, AnEndpointThatServesOnlyJsonTakesTheSecondTry) {
  serves_grpc = false;
  EXPECT_FALSE(commit(512));
  EXPECT_TRUE(commit(512));
  EXPECT_THAT(calls, testing::ElementsAre("gRPC", "JSON"));
}

}  // namespace
}  // namespace tercet::etcd
