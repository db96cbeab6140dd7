#include "tools/launch/ports.h"

#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "common/base/files.h"

namespace tercet::launch {
namespace {

namespace fs = std::filesystem;

// Below the kernel's ephemeral range, or an outgoing connection could take a stopped node's port.
constexpr uint16_t kLowestPort = 10'000;
constexpr size_t kBlockSize = 32;
constexpr size_t kBlocks = 700;

// A claim is a link to its owner, so it is made at once and lapses by itself. Where no claim can
// be made at all, the block is used without one.
bool claim(uint16_t first_port, const fs::path& owner) {
  const fs::path claims = fmt::format("/tmp/tercet-ports-{}", ::getuid());
  if (!make_private_folder(claims)) return true;
  const fs::path link = claims / std::to_string(first_port);
  std::error_code error;
  if (fs::is_symlink(link, error) && !fs::exists(link, error)) fs::remove(link, error);
  fs::create_symlink(owner, link, error);
  return error != std::errc::file_exists || fs::read_symlink(link, error) == owner;
}

}  // namespace

bool is_free(uint16_t port) {
  const int socket = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (socket < 0) return false;
  const int on = 1;
  ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in any{.sin_family = AF_INET, .sin_port = htons(port)};
  const bool bound = ::bind(socket, reinterpret_cast<const sockaddr*>(&any), sizeof any) == 0;
  ::close(socket);
  return bound;
}

Result<std::vector<uint16_t>> reserve_ports(size_t count, const std::set<uint16_t>& taken,
                                            const fs::path& owner) {
  const auto is_usable = [&](uint16_t port) { return !taken.contains(port) && is_free(port); };
  const size_t start = std::random_device()() % kBlocks;
  std::vector<uint16_t> ports;
  for (size_t step = 0; step < kBlocks && ports.size() < count; ++step) {
    std::vector<uint16_t> block(kBlockSize);
    std::iota(block.begin(), block.end(), kLowestPort + (start + step) % kBlocks * kBlockSize);
    if (std::ranges::all_of(block, is_usable) && claim(block.front(), owner)) {
      ports.insert(ports.end(), block.begin(), block.end());
    }
  }
  if (ports.size() < count) {
    return fail("{} free ports cannot be had: ask for fewer nodes, or delete old clusters' folders",
                count);
  }
  return ports;
}

}  // namespace tercet::launch
