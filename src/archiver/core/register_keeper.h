// An archiver's part in the register: it grants claims, stores what the leader sends, and acts on
// what that says of successions. So storing the end of a guest also seals it.
#pragma once

#include "archiver/store/archive_store.h"
#include "cluster/records/register_records.h"
#include "protocol/archive/register_patch.h"

namespace tercet::archive {

class RegisterKeeper {
 public:
  using Seal = std::function<void(GuestId succession, uint64_t generation)>;

  RegisterKeeper(ArchiveStore& store, Seal seal) : store_(store), seal_(std::move(seal)) {}

  const KeptRegister& kept() const { return store_.catalog().kept_register(); }
  KeptRegister without_entries() const;
  // Send their answers only once the store is durable. `start` is this archiver's.
  ReadRegister::Answer read(const RegisterDigests& known, uint64_t start) const;
  AskForRegister::Answer grant(const AskForRegister& asked, const SetView& view, uint64_t start);
  OfferRegister::Answer store(const OfferRegister& offer, const SetView& view);
  // What each of its peers keeps. This one may have lost a promise or a change with its disk. Only
  // a copy that is newer than its own needs entries.
  void learn(std::vector<KeptRegister> peers, size_t set_size, const std::string& site);

 private:
  // Storing a register deletes the records of format 5, so a leader must have read those first.
  bool lacks_former_site(const RegisterCopy& copy, const std::string& site) const;
  std::optional<RegisterDigests> patch_draft(const OfferRegister& offer);
  void replace_with(RegisterCopy whole);
  void act_on(const RegisterEntry& entry);
  void act_on(GuestId id, const cluster::SuccessionRecord& record);

  ArchiveStore& store_;
  const Seal seal_;
  std::optional<RegisterEntries> draft_;  // See OfferRegister.
};

}  // namespace tercet::archive
