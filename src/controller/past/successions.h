// What the register says of guests. A guest and its continuations are one succession, which has one
// record: its name, its generation, and whether that has ended.
//
// Invariants, which tests/models/register.py searches:
//
//   1. Of the guests of one name, only one can make calls. A name is free only when its record has
//      ended, and a record ends only when most of the guest's archivers have sealed it.
//   2. No guest takes an input before most keepers have its record.
//   3. A final backup has at most one successor that calls out with no review.
//
// No record means no: such a guest is not served, and such a file gives a fork. So the oldest ended
// records can be dropped.
#pragma once

#include "controller/past/past.h"
#include "controller/state/register_replicator.h"

namespace tercet::controller {

class Successions {
 public:
  using Record = cluster::SuccessionRecord;

  // Of each tenant's ended records, at least so many are kept whole, and so many more for their
  // final backups.
  static constexpr size_t kMostEnded = 300;
  static constexpr size_t kMostFinalBackups = 10'000;

  struct Ending {
    std::string final_state;  // Empty if it has no final backup.
    bool was_starting = false;
    bool is_archived_to_its_end = false;
  };

  Successions(const cluster::Context& context, const ClusterState& state, Register& records,
              RegisterReplicator& replicator, Past& past);

  // With each record that the Register has taken.
  void follow(const std::string& key);
  // Finishes each ending whose seal has been stored.
  void tick();
  // Moves the oldest ended records into pages. Requires: the register is open.
  void pack();

  std::optional<Record> find(GuestId succession) const;
  GuestId last_guest_of(GuestId succession) const;
  // The live successions that etcd does not list: those of a lost etcd, or newer than an old one.
  std::vector<GuestId> missing() const;
  std::optional<GuestId> find_missing(const std::string& name) const;
  std::optional<GuestId> find_by_final_state(const std::string& state) const;
  // The error says why that guest must not serve.
  Result<> check_is_live(const GuestSpec& spec) const;
  // Whether a guest was stopped with that state. With a `tenant`, only its own count.
  bool has_final_backup(const std::string& state, const std::optional<std::string>& tenant) const;
  // Whether the guest of that generation left a final backup. No register hears of a file that is
  // restored on another cluster, so one that was not seen to be used may have been.
  bool may_have_moved(GuestId succession, uint64_t generation) const;
  // Whether its name has since been that of a service with shards, which was opened.
  bool has_later_service(GuestId succession) const;

  // Whether the register can take the name of a guest that is about to be listed. `replaced` goes
  // when it comes.
  Outcome<> check_name(const GuestSpec& spec, const Guest* replaced) const;
  // Whether a guest may go on from that state with no review. A file that was used is refused.
  Outcome<bool> may_continue_from(const std::string& state) const;
  // These two belong in the transaction that lists or deletes the guest.
  void begin(const GuestSpec& spec);
  void end(const Guest& guest, const Ending& ending);
  // For one that is missing(), or whose settings are lost.
  void give_up(GuestId succession);
  // Its hosts may still have an earlier guest of the succession, which is sealed. To overrule that
  // makes it a later generation, and a fork.
  void overrule(GuestSpec& spec) const;
  bool may_start(const Guest& guest) const;

  // For Format5Records.
  void write(GuestId succession, const Record& record);
  void on_write(std::function<void(GuestId, const Record&)> tell) { on_write_ = std::move(tell); }

 private:
  void index(GuestId succession, const std::optional<Record>& record);
  void use_final_backup(const GuestSpec& spec);
  void finish(GuestId succession, Record record);
  // By an id, or by the key of a final backup's state.
  std::optional<std::pair<GuestId, Record>> find_packed(uint64_t key) const;
  // False if it is in no page. An empty `record` deletes it.
  bool replace_packed(GuestId succession, const std::optional<Record>& record);
  void pack(GuestId succession);
  void drop_old_pages(const Tenant& tenant);

  const cluster::Context& context_;
  const ClusterState& state_;
  Register& register_;
  RegisterReplicator& replicator_;
  Past& past_;
  std::map<GuestId, Record> all_;  // That are not packed, like the indexes below.
  std::set<std::pair<std::string, GuestId>> unended_;  // By name.
  std::set<GuestId> ending_;
  std::set<std::pair<uint64_t, GuestId>> ended_;  // In order.
  std::map<std::string, GuestId> by_final_state_;
  uint64_t last_number_ = 0;
  // Those that this leader has listed from a final backup. Only of these is it sure that they have
  // done nothing while they are fresh, since an old etcd may call any guest that.
  std::set<GuestId> continuing_;
  std::function<void(GuestId, const Record&)> on_write_ = [](GuestId, const Record&) {};
};

}  // namespace tercet::controller
