#include "platform/loop/name_servers.h"

#include <gtest/gtest.h>
#include <resolv.h>

#include <thread>

#include "platform/os/descriptor.h"

namespace tercet::net {
namespace {

// A name server on loopback, which only keeps its queries.
struct QueryTrap {
  QueryTrap() {
    socklen_t size = sizeof address;
    EXPECT_EQ(::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  }

  bool was_asked() const {
    char byte;
    return ::recv(socket.get(), &byte, 1, MSG_DONTWAIT | MSG_PEEK) > 0;
  }

  Descriptor socket{::socket(AF_INET, SOCK_DGRAM, 0)};
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

// This checks what we assume of the C library.
TEST(NameServers, AreAskedInTheOrderThatThisThreadHasChosen) {
  const QueryTrap first, second;
  std::thread([&] {
    ASSERT_EQ(res_init(), 0);
    _res.retrans = _res.retry = 1;
    _res.options &= ~RES_ROTATE;
    _res.nscount = 2;
    _res.nsaddr_list[0] = first.address;
    _res.nsaddr_list[1] = second.address;
    EXPECT_FALSE(put_name_server_first(2));
    EXPECT_TRUE(put_name_server_first(1));
    _res.nscount = 1;  // So that only the one which now comes first is asked.
    const NameAnswer answer = ask_name_servers({"node.test.", 7}, 0);
    EXPECT_FALSE(answer.endpoints || answer.is_denial);
  }).join();
  EXPECT_FALSE(first.was_asked());
  EXPECT_TRUE(second.was_asked());
}

TEST(NameServers, BeyondTheLastAreNotAsked) {
  EXPECT_TRUE(ask_name_servers({"localhost", 7}, 0).endpoints);
  EXPECT_FALSE(ask_name_servers({"localhost", 7}, kMostNameServers).endpoints);
}

}  // namespace
}  // namespace tercet::net
