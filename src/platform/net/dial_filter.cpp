#include "platform/net/dial_filter.h"

#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <vector>

namespace tercet::net {
namespace {

constexpr uint32_t kKeep = UINT32_MAX;
constexpr uint32_t kDrop = 0;
// The filter sees a packet from its TCP header on.
constexpr uint32_t kTcpFlags = 13;
constexpr auto kIpHeader = static_cast<uint32_t>(SKF_NET_OFF);

// An IPv4 address, or the two words of an IPv6 prefix in one, as the filter computes it.
uint32_t word_of(ClientSource source) {
  const auto bits = static_cast<uint64_t>(source);
  return ntohl(static_cast<uint32_t>(bits ^ (bits >> 32)));
}

}  // namespace

void ignore_dials(const Descriptor& listener, const std::set<ClientSource>& sources) {
  if (sources.empty()) {
    const int unused = 0;
    ::setsockopt(listener.get(), SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
    return;
  }
  std::vector<sock_filter> code = {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kTcpFlags),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_SYN, 1, 0), BPF_STMT(BPF_RET | BPF_K, kKeep),
      // IPv4 has its source at 12. IPv6, whose version has this bit, has its prefix at 8 and 12.
      BPF_STMT(BPF_LDX | BPF_IMM, 0), BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIpHeader),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, 0x20, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIpHeader + 8), BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIpHeader + 12), BPF_STMT(BPF_ALU | BPF_XOR | BPF_X, 0)};
  size_t listed = 0;
  for (const ClientSource source : sources) {
    if (++listed > kMostIgnoredSources) break;
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, word_of(source), 0, 1));
    code.push_back(BPF_STMT(BPF_RET | BPF_K, kDrop));
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, kKeep));
  const sock_fprog program{static_cast<uint16_t>(code.size()), code.data()};
  // Two such lists fit the kernel's least allowance for a socket's options.
  ::setsockopt(listener.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
}

}  // namespace tercet::net
