// A leader of format 5 has set a large ledger aside, and this release takes the lead from it.
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

class ALedgerSetAside : public Stage {
 protected:
  void SetUp() override {
    formats_of_hosts.newest = number_of(Format::kFifth);
    start_cluster(3, 1, 1);
    gateways.at("g1").unreachable = {"h1"};
    Deployment successor{{.name = "books"}, "module"};
    successor.origin = std::make_shared<const Bytes>("its state");
    leader().deploy(successor, [](const auto&) {});
    ASSERT_TRUE(eventually([&] { return count_keys(cluster::keys::kGuests) == 1; }));

    cluster::GuestRecord original = record("books");
    original.spec.archive.value.succession = std::exchange(original.spec.id, kOriginal);
    original.spec.archive.value.generation = 1;  // The first is named by its own id.
    const Bytes spec = encode(original.spec);
    original.spec_checksum = checksum(spec);
    world.etcd.commit({.writes = {{key, encode(cluster::print_record(original), spec)}}});
    formats_of_hosts = known_formats();
    for (const std::string id : {"h1", "h2", "h3"}) {
      kill(id);
      start_host(id);
    }
    wait(20s);
  }

  Format format() { return leader().status().value().format; }
  bool is_original_deleted() {
    return count_keys(cluster::keys::replica_config({"h2"}, kOriginal)) > 0;
  }

  static constexpr GuestId kOriginal{777};
  const std::string key = cluster::keys::kState + "set-aside/books";
};

TEST_F(ALedgerSetAside, IsDeletedOnceItsSuccessorHasItsStateAndOnlyThenDoesTheFormatRise) {
  EXPECT_EQ(format(), Format::kFifth);
  EXPECT_FALSE(is_original_deleted());

  guests_have_snapshots = true;
  gateways.at("g1").unreachable.clear();
  EXPECT_TRUE(eventually([&] { return is_original_deleted(); }));
  EXPECT_TRUE(eventually([&] { return format() > Format::kFifth; }, 30s));
}

TEST_F(ALedgerSetAside, StaysOnItsHostsIfItsSuccessorIsStopped) {
  ASSERT_TRUE(stop("books"));
  EXPECT_FALSE(eventually([&] { return is_original_deleted(); }));
  EXPECT_EQ(count_keys(key), 0u);
}

}  // namespace
}  // namespace tercet::controller
