// An archiver's part in the register: it grants claims, stores what the leader sends, and acts on
// what that says of successions. So storing the end of a guest also seals it.
#pragma once

#include "archiver/store/archive_store.h"

namespace tercet::archive {

class RegisterKeeper {
 public:
  using Seal = std::function<void(GuestId succession, uint64_t generation)>;

  RegisterKeeper(ArchiveStore& store, Seal seal) : store_(store), seal_(std::move(seal)) {}

  const KeptRegister& kept() const { return store_.catalog().kept_register(); }
  // Send their answers only once the store is durable.
  ClaimRegister::Answer grant(const ClaimRegister& claim, const SetView& view);
  StoreRegister::Answer store(const StoreRegister& sent, const SetView& view);
  // What each of its peers keeps. This one may have lost a promise or a change with its disk.
  void learn(std::vector<KeptRegister> peers, size_t set_size);

 private:
  void take(const StoreRegister& sent);
  void act_on(const RegisterEntry& entry);

  ArchiveStore& store_;
  const Seal seal_;
};

}  // namespace tercet::archive
