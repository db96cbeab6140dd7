#include "controller/commands/host_name.h"

#include <gtest/gtest.h>

namespace tercet::controller {
namespace {

TEST(HostName, IsADnsNameThatIsWrittenInOneWayOnly) {
  for (const char* name : {"a.b", "shop-1.example.com", "1.xn--p1ai"}) {
    EXPECT_TRUE(check_host_name(name)) << name;
  }
  for (const char* name : {"", "localhost", "Shop.example.com", "a.b.", ".a.b", "a..b", "-a.b",
                           "a.b:80", "*.a.b", "127.0.0.1", "0x7f.0x1", "a.b\r\n", "a_b.c"}) {
    EXPECT_FALSE(check_host_name(name)) << name;
  }
}

TEST(HostName, ATenantHasOnlyItsOwnPartOfTheOperatorsDomains) {
  const std::vector<std::string> domains = {"guests.example", "pay.example"};
  for (const char* name : {"ann.guests.example", "shop.ann.pay.example"}) {
    EXPECT_TRUE(check_tenant_has(name, "ann", domains)) << name;
    EXPECT_FALSE(check_tenant_has(name, "ann", {})) << name;
  }
  for (const char* name : {"guests.example", "joann.guests.example", "ann.bob.guests.example",
                           "ann.guests.example.org"}) {
    EXPECT_FALSE(check_tenant_has(name, "ann", domains)) << name;
  }
  EXPECT_FALSE(check_tenant_has("shop.ann.pay.example", "shop.ann", domains));
}

}  // namespace
}  // namespace tercet::controller
