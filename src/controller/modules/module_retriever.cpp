#include "controller/modules/module_retriever.h"

#include <algorithm>

#include "cluster/membership/module_download.h"
#include "common/base/format_rules.h"
#include "common/base/probe.h"
#include "common/runtime/offload.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using namespace cluster;

Error no_copy_of(const std::string& hash) {
  return {fmt::format(
      "no host has given a sound copy of its module, whose SHA-256 is {}. Deploy that file "
      "under any other name, and repeat this",
      hash)};
}

}  // namespace

Result<bool> ModuleRetriever::require(const std::string& hash, const GuestSpec& user,
                                      std::vector<HostId> holders) {
  if (store_.has(hash) || checked_.contains(hash)) return true;
  if (failures_.contains(hash)) return tl::unexpected(failures_.at(hash));
  if (holders.empty()) return tl::unexpected(no_copy_of(hash));
  if (std::ranges::count(wanted_, hash, &Wanted::hash) > 0) return false;
  // A new etcd has the lowest format until its guests are back. A spec shows what the old one had.
  const Format format = user.upgrade ? user.upgrade->to.format : user.format;
  wanted_.push_back({hash, user.tenant, std::move(holders),
                     store_.are_on_hosts() || format_rules::keeps_modules_on_hosts(format)});
  if (wanted_.size() == 1) start_next();
  return false;
}

void ModuleRetriever::start_next() {
  const Wanted& wanted = wanted_.front();
  if (!wanted.stays_on_hosts) return try_holder();
  store_.courier().deliver(
      {{wanted.hash}, wanted.holders, 1}, checking_,
      [this, hash = wanted.hash](const Outcome<>& stored) {
        checking_.renew();
        if (stored) checked_.insert(hash);
        finish(stored.map_error([&](const Refusal&) { return no_copy_of(hash); }));
      });
}

void ModuleRetriever::try_holder() {
  so_far_.clear();
  if (!wanted_.front().holders.empty()) return ask();
  finish(tl::unexpected(no_copy_of(wanted_.front().hash)));
}

void ModuleRetriever::ask() {
  const Wanted& wanted = wanted_.front();
  deadline_ = context_.loop.now() + timings::kDiskQuestionPatience;
  detector_.send(Role::kHost, wanted.holders.back().value,
                 WantChunk{wanted.hash, static_cast<uint32_t>(so_far_.size() / kChunkSize)});
}

void ModuleRetriever::on_chunk(const HostId& from, const Chunk& chunk) {
  if (!deadline_ || from != wanted_.front().holders.back() ||
      chunk.module != wanted_.front().hash || chunk.number != so_far_.size() / kChunkSize) {
    return;
  }
  deadline_.reset();
  so_far_ += chunk.bytes;
  chunk.bytes.size() == kChunkSize&& so_far_.size() <= kMaxModuleSize ? ask() : verify();
}

void ModuleRetriever::verify() {
  const SharedBytes wasm(std::exchange(so_far_, {}));
  const auto store = [this](const PackedModule& packed) {
    if (packed.hash != wanted_.front().hash) {
      TERCET_PROBE("rebuild: a copy of a module was damaged");
      return give_up_holder();
    }
    store_.etcd().put_back(
        wanted_.front().tenant, packed, lifetime_.guard([this](const Outcome<>& put) {
          finish(put.map_error([](const Refusal& refusal) { return Error{refusal.message}; }));
        }));
  };
  offload(
      context_.loop, Lane::kBulk, [wasm] { return pack_module(wasm); }, lifetime_.guard(store));
}

void ModuleRetriever::tick() {
  if (deadline_ && context_.loop.now() >= *deadline_) give_up_holder();
}

void ModuleRetriever::give_up_holder() {
  deadline_.reset();
  wanted_.front().holders.pop_back();
  try_holder();
}

void ModuleRetriever::finish(const Result<>& outcome) {
  if (!outcome) failures_.insert_or_assign(wanted_.front().hash, outcome.error());
  wanted_.pop_front();
  if (!wanted_.empty()) start_next();
}

}  // namespace tercet::controller
