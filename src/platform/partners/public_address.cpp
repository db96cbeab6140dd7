#include "platform/partners/public_address.h"

#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "common/base/check.h"
#include "common/base/clock.h"

namespace tercet::net {
namespace {

constexpr size_t kMostWaitersOfATenant = 1 << 14;
constexpr size_t kMostAnswersOfATenant = 1024;
constexpr Duration kAnswerLife = 10min;

// The first bits of an address.
struct AddressBlock {
  uint32_t start;
  int bits;
};

constexpr uint32_t dotted(uint32_t a, uint32_t b = 0, uint32_t c = 0) {
  return a << 24 | b << 16 | c << 8;
}

constexpr AddressBlock kSpecial4[] = {
    {dotted(0), 8},                   // This network.
    {dotted(10), 8},                  // Private.
    {dotted(100, 64), 10},            // Behind a carrier's NAT.
    {dotted(127), 8},                 // Loopback.
    {dotted(168, 63, 129) | 16, 32},  // Azure's services to a machine.
    {dotted(169, 254), 16},           // Link-local, where clouds serve their metadata.
    {dotted(172, 16), 12},            // Private.
    {dotted(192, 0, 0), 24},          // Protocols' own.
    {dotted(192, 0, 2), 24},          // Documentation.
    {dotted(192, 88, 99), 24},        // Relays of 6to4.
    {dotted(192, 168), 16},           // Private.
    {dotted(198, 18), 15},            // Benchmarks.
    {dotted(198, 51, 100), 24},       // Documentation.
    {dotted(203, 0, 113), 24},        // Documentation.
    {dotted(224), 3}};                // Multicast, reserved and broadcast.

constexpr AddressBlock kGlobal6[] = {{0x2000'0000, 3}};
constexpr AddressBlock kSpecial6[] = {{0x2001'0000, 23},   // Protocols' own, such as Teredo.
                                      {0x2001'0db8, 32},   // Documentation.
                                      {0x2002'0000, 16},   // 6to4.
                                      {0x3fff'0000, 20}};  // Documentation.

bool is_in(uint32_t first_bits, std::span<const AddressBlock> blocks) {
  return std::ranges::any_of(blocks, [&](const AddressBlock& block) {
    return (first_bits ^ block.start) >> (32 - block.bits) == 0;
  });
}

// The error does not say whether the name exists, or a tenant could map the operator's network.
Endpoints only_public(const HostPort& where, Endpoints found) {
  if (found) std::erase_if(*found, [](const Endpoint& each) { return !is_public(each); });
  if (found && !found->empty()) return found;
  return fail("found no public address for {}, and a class of origins leads to no other",
              where.host);
}

}  // namespace

bool is_public(const Endpoint& endpoint) {
  if (endpoint.storage.ss_family == AF_INET) {
    sockaddr_in four;
    std::memcpy(&four, &endpoint.storage, sizeof four);
    return !is_in(ntohl(four.sin_addr.s_addr), kSpecial4);
  }
  if (endpoint.storage.ss_family != AF_INET6) return false;
  sockaddr_in6 six;
  std::memcpy(&six, &endpoint.storage, sizeof six);
  std::array<uint32_t, 4> words;
  std::memcpy(words.data(), &six.sin6_addr, sizeof words);
  const bool is_nat64 = ntohl(words[0]) == 0x0064'ff9b && words[1] == 0 && words[2] == 0;
  if (is_nat64) return !is_in(ntohl(words[3]), kSpecial4);
  return is_in(ntohl(words[0]), kGlobal6) && !is_in(ntohl(words[0]), kSpecial6);
}

void PublicResolver::resolve(const std::string& tenant, const HostPort& where,
                             Resolver::Done done) {
  if (const Endpoints numbers = resolve_numbers(where)) return done(only_public(where, numbers));
  TenantLookUps& own = tenants_[tenant];
  const auto& answers = last_answers_[tenant];
  const auto last = answers.find(where.address());
  if ((own.under_way == kMostOfATenant || under_way_ == kMostAtOnce) && last != answers.end() &&
      real_now() - last->second.when < kAnswerLife) {
    if (own.waiters.try_emplace(where.address()).second) own.unasked.push_front(where);
    return done(Endpoints(last->second.endpoints));
  }
  if (own.waiter_count == kMostWaitersOfATenant)
    return done(fail("too many of this tenant's calls are waiting for a name server"));
  ++own.waiter_count;
  const auto [waiters, is_new] = own.waiters.try_emplace(where.address());
  if (is_new) own.unasked.push_back(where);
  waiters->second.push_back(std::move(done));
  ask_next();
}

void PublicResolver::ask_next() {
  if (under_way_ == kMostAtOnce) return;
  auto next = tenants_.end();
  for (auto each = tenants_.begin(); each != tenants_.end(); ++each) {
    if (each->second.unasked.empty() || each->second.under_way == kMostOfATenant) continue;
    if (next == tenants_.end() || each->second.last_turn < next->second.last_turn) next = each;
  }
  if (next == tenants_.end()) return;
  TenantLookUps& own = next->second;
  const HostPort where = std::move(own.unasked.front());
  own.unasked.pop_front();
  own.last_turn = ++turns_;
  ++own.under_way;
  ++under_way_;
  look_up_(where, lifetime_.guard([this, tenant = next->first, where](const Endpoints& found) {
    on_answer(tenant, where, found);
  }));
}

void PublicResolver::on_answer(const std::string& tenant, const HostPort& where,
                               const Endpoints& found) {
  TenantLookUps& own = tenants_.at(tenant);
  const auto answered = own.waiters.extract(where.address());
  TERCET_CHECK(!answered.empty() && own.under_way > 0);
  own.waiter_count -= answered.mapped().size();
  --own.under_way;
  --under_way_;
  if (own.waiters.empty()) tenants_.erase(tenant);
  ask_next();
  const Endpoints allowed = only_public(where, found);
  auto& answers = last_answers_[tenant];
  answers.erase(where.address());
  if (allowed && answers.size() == kMostAnswersOfATenant)
    answers.erase(
        std::ranges::min_element(answers, {}, [](const auto& each) { return each.second.when; }));
  if (allowed) answers[where.address()] = {allowed, real_now()};
  for (const Resolver::Done& waiter : answered.mapped()) waiter(allowed);
}

}  // namespace tercet::net
