// Where behaviour differs between formats, code asks one of these questions, and does not compare
// formats itself. When a format stops running, its questions go, with the code behind their "no".
#pragma once

#include "common/base/format.h"

namespace tercet::format_rules {

// True of the format `first`, and of all later ones.
struct Rule {
  Format first;

  constexpr bool operator()(Format format) const { return format >= first; }
};

// A replica's state can be of this format.
constexpr Rule runs{kOldestFormat};

// Asked of entries, and of reports on them. A log's first entry is of Format::kFirst.

// An entry's MAC withstands an epoch that is given out twice.
constexpr Rule conceals_entry_tags{Format::kThird};
constexpr Rule parks_batches{Format::kThird};
constexpr Rule reports_acknowledgements{Format::kThird};

// Asked of a guest's settings. One that was deployed before format 3 keeps the costs and the host
// calls that its program was started with, until its next upgrade.

constexpr Rule charges_random_bytes_in_full{Format::kSecond};
// A branch pays for the values that it moves.
constexpr Rule charges_for_moves{Format::kThird};
// A reply may have Idempotent-Replayed.
constexpr Rule allows_replayed_header{Format::kThird};
// A process remembers that its server has blocked for a request.
constexpr Rule remembers_blocking{Format::kThird};
// A server that only polls its sockets loses no result of a call by that.
constexpr Rule keeps_results_for_polls{Format::kThird};
// A server that has read one byte of a request, and closes its connection, is given it again.
constexpr Rule redelivers_barely_read_requests{Format::kThird};
// A spec keeps the origins that its upgrades took away.
constexpr Rule keeps_former_origins{Format::kThird};

// What format 4 added.

// Entries say when outputs were held, and a guest with an open call does not count that time.
constexpr Rule marks_held_spans{Format::kFourth};
// Requests wait while a guest is near its limit of open calls or of open requests.
constexpr Rule holds_requests_near_limits{Format::kFourth};
// A server has more connections the more memory it has, and a call on one costs the same however
// many are open. It goes by the format of the guest's settings.
constexpr Rule scales_connections{Format::kFourth};
// A guest's settings can name origins that honour idempotency keys.
constexpr Rule has_idempotent_origins{Format::kFourth};
// They have CallSettings and secrets, and can name classes of origins and the tenant's other
// guests.
constexpr Rule has_partner_settings{Format::kFourth};
// Asked of the newest that a gateway knows. Otherwise it sends all open calls of a new guest again.
constexpr Rule sends_calls_at_most_once{Format::kFourth};
// A former gateway lists the epochs in which it did not send a call.
constexpr Rule lists_unsent_epochs{Format::kFourth};
// In format 5 it also claims the replies that it still owes its clients from the next gateway.
constexpr Rule claims_replies{Format::kFifth};
// And a webhook is delivered by a 2xx whose body could not be read. It goes by the settings.
constexpr Rule judges_webhooks_by_heads{Format::kFifth};
// No poll ends a step of an upgrade, and an upgrade has UpgradeTerms.
constexpr Rule upgrades_by_stated_steps{Format::kFourth};
// Format 5's upgrades also await work that follows a reply, and take no file for proof that memory
// may go. An old program drains with no call open too, and gets new secrets but no timers.
constexpr Rule upgrades_without_guessing{Format::kFifth};
// And a guest whose memory stays full is restarted. It goes by the format of its settings.
constexpr Rule restarts_exhausted_guests{Format::kFifth};
// A skip of the clock does not use up the time for which a server's replies are withheld.
constexpr Rule withholds_through_skips{Format::kFifth};
// At the limit on open requests, later ones wait for a stored timer as for a timeout.
constexpr Rule awaits_stored_timers{Format::kFifth};
// A crash is undone though the guest has taken results since the request, and it gets those again.
constexpr Rule redelivers_results{Format::kFourth};

// Entries and specs carry the debt of the LeakMeter.
constexpr Rule logs_leak_debt{Format::kFourth};
// In format 5 replicas also tell the schedule of long computations: see long_work.h.
constexpr Rule reports_long_work{Format::kFifth};
// Nodes tell the controllers of hosts that they cannot reach, and of a leader that answers late.
constexpr Rule reports_broken_paths{Format::kFourth};
// An input has a CallerIdentity, former tokens are in the key table, and a spec has KeyHeaders.
constexpr Rule identifies_callers{Format::kFourth};
// No idempotency key is forgotten within its lifetime. A full guest refuses new ones.
constexpr Rule keeps_keys_for_their_lifetime{Format::kFourth};
// A reply that says "nothing was done" is not recorded under its key.
constexpr Rule frees_keys{Format::kFourth};
// From format 5 on, only a header of Tercet's own says that.
constexpr Rule frees_keys_by_own_header{Format::kFifth};
// And a repeat under a key that can be guessed needs its first try's signatures.
constexpr Rule compares_signatures{Format::kFifth};
// UUIDv7s and siblings' reads have queues of their own: see KeyTable.
constexpr Rule queues_keys_by_kind{Format::kFifth};
// A guest whose room for keys is full has some more for clients that did not fill it.
constexpr Rule has_spare_room_for_keys{Format::kFifth};
// See ClientInput::made_at.
constexpr Rule dates_inherited_calls{Format::kFifth};
// A body may pass 1 MiB: see large_body.h. It goes by the format of the guest's settings.
constexpr Rule allows_large_bodies{Format::kFourth};
// Likewise, an input may be a FileOrder.
constexpr Rule takes_file_orders{Format::kFourth};

// A standby is given a fourth seat once it has caught up, and a spec can ask for one.
constexpr Rule has_fourth_seats{Format::kFourth};
// Zone mates may be among three seats, and may be three, or two pairs.
constexpr Rule names_all_zone_mates{Format::kFifth};

// Hosts encrypt a replica's log and snapshots, and etcd has a new guest's environment encrypted.
constexpr Rule encrypts_at_rest{Format::kFourth};
// An assignment may name archivers, and a spec has ArchiveSettings.
constexpr Rule has_archive{Format::kFourth};
// A guest has one RandomStream, and a restored one a new one. A backup has no seeds, and holds its
// open calls whole.
constexpr Rule restores_without_seeds{Format::kFourth};
// Modules and origins are kept on hosts' disks, and etcd has only their hashes.
constexpr Rule keeps_modules_on_hosts{Format::kFourth};
// A guest's store merges sparse pages, counts its free ones, and keeps a reserve. It changes what
// commits cost, so it goes by the format of the guest's settings.
constexpr Rule manages_store_space{Format::kFourth};
// A guest may have cold pages: see data_quota.h.
constexpr Rule has_cold_pages{Format::kFourth};
// A program that starts under such settings has a CacheModel of 1,024 pages.
constexpr Rule has_wide_cache{Format::kFourth};
// A savepoint serves for 4 ms of work, and not for one. It goes by the settings too.
constexpr Rule has_long_savepoints{Format::kFourth};
// A spec can ask for hosts that run machine code.
constexpr Rule places_by_engine{Format::kFourth};
// A store has timers and an outbox. It goes by the settings too.
constexpr Rule has_agenda{Format::kFourth};
// These three go by the settings too. See files/last_room.h, timer_order.h and process/webhook.h.
constexpr Rule manages_last_room{Format::kFifth};
constexpr Rule orders_overdue_timers{Format::kFifth};
constexpr Rule checks_webhook_origins{Format::kFifth};
// An old program with such settings may finish its requests beside the new one.
constexpr Rule drains_old_programs{Format::kFourth};

// Hosts and gateways tell the controllers what their calendars show.
constexpr Rule reports_calendars{Format::kFifth};

// What format 5 added to the engine.

// Entries bring a guest's RandomStream fresh entropy.
constexpr Rule reseeds{Format::kFifth};
// No step depends on an input whose time has yet to come.
constexpr Rule hides_future_inputs{Format::kFifth};
// An old program that drains is ended just at its limits, and not where a host next looks.
constexpr Rule ends_draining_on_time{Format::kFifth};
// No file grows past the quota within its last extent. It goes by the format of the settings.
constexpr Rule bounds_last_extents{Format::kFifth};
// Files that have done so fail neither an upgrade nor the undoing of a crash.
constexpr Rule reopens_overfull_files{Format::kFifth};
// An archiver's export has an old program that drains, and the way back from a crash.
constexpr Rule exports_lifecycle{Format::kFifth};
// A call says whether it is a webhook, so that its result can be parked.
constexpr Rule marks_webhooks{Format::kFifth};
// A fork doubts the UUIDv7s that its original may have taken from a fast clock.
constexpr Rule doubts_keys_of_fast_clocks{Format::kFifth};

}  // namespace tercet::format_rules
